package server

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/runenames"
)

// Load fills in the settings that the command line left out from the TOML file at path, unless path is "", and
// validates the result. flags is the parsed set that was passed to RegisterFlags. An error in the file names its line.
func (c *Config) Load(flags *pflag.FlagSet, path string) error {
	var lineNumbers map[string]int
	if path != "" {
		var err error
		if lineNumbers, err = applyConfigFile(flags, path); err != nil {
			return err
		}
	}
	invalid := c.validateSettings()
	if invalid == nil {
		invalid = c.validateDisks()
	}
	switch {
	case invalid == nil:
		if !c.IsSupervisor() {
			*c = c.SelectDisk(max(c.Disk, 1))
		}
		return nil
	case path == "" || flags.Changed(invalid.name):
		return invalid
	case lineNumbers[invalid.name] == 0:
		return fmt.Errorf("%s: %s: %w", path, formatKey(invalid.name), invalid.cause)
	}
	return fmt.Errorf("%s: line %d: %s: %w", path, lineNumbers[invalid.name], formatKey(invalid.name), invalid.cause)
}

// readTextFile returns the content of the file at path in UTF-8, without a byte order mark.
func readTextFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	return content, err
}

// applyConfigFile sets flags from the file at path, and returns the line of each key by flag name.
func applyConfigFile(flags *pflag.FlagSet, path string) (map[string]int, error) {
	content, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read config file: %w", err)
	}
	var values map[string]any
	if err := toml.Unmarshal(content, &values); err != nil {
		if decodeError, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
			return nil, fmt.Errorf("%s: %w", path, describeSyntaxError(content, decodeError))
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}

	// The decoded map has no positions, so the keys are visited through the parser.
	lineNumbers := make(map[string]int)
	var parser unstable.Parser
	for parser.Reset(content); parser.NextExpression(); {
		keyParts := parser.Expression().Key()
		keyParts.Next()
		key, line := string(keyParts.Node().Data), parser.Shape(keyParts.Node().Raw).Start.Line
		flag := flags.Lookup(strings.ReplaceAll(strings.ToLower(key), "_", "-"))
		switch {
		case flag == nil:
			err = errors.New("unknown setting; the keys are the flags of `reelstore server`, with no tables")
		case lineNumbers[flag.Name] != 0:
			err = fmt.Errorf("already set on line %d", lineNumbers[flag.Name])
		case !flag.Changed:
			err = setFlag(flag, values[key])
			if paths, isPath := flag.Value.(pathResolver); isPath {
				paths.resolvePaths(filepath.Dir(path))
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %s: %w", path, line, key, err)
		}
		lineNumbers[flag.Name] = line
	}
	return lineNumbers, nil
}

// describeSyntaxError adds the position to err. The parser reports single bytes, so a character outside ASCII is named here.
func describeSyntaxError(content []byte, err *toml.DecodeError) error {
	line, byteColumn := err.Position()
	text := bytes.TrimSuffix(bytes.Split(content, []byte("\n"))[line-1], []byte("\r"))
	offset := min(byteColumn-1, len(text))
	if quoteOffset := bytes.LastIndexAny(text, "“”‘’"); offset == len(text) && quoteOffset >= 0 { // It has not closed its string.
		offset = quoteOffset
	}
	position := fmt.Sprintf("line %d, column %d", line, utf8.RuneCount(text[:offset])+1)
	switch character, size := utf8.DecodeRune(text[offset:]); {
	case size > 1:
		return fmt.Errorf("%s: unexpected character %U (%s); TOML syntax has only ASCII spaces, quotes and hyphens",
			position, character, strings.ToLower(runenames.Name(character)))
	case size == 1 && character == utf8.RuneError:
		return fmt.Errorf("%s: the byte %#x is not valid UTF-8; save the file as UTF-8", position, text[offset])
	}
	return fmt.Errorf("%s: %w", position, err)
}

// setFlag stores a decoded TOML value in flag.
func setFlag(flag *pflag.Flag, value any) error {
	switch value := value.(type) {
	case []any:
		if flag.Value.Type() != listType {
			return errors.New("expected one value, not an array")
		}
		for _, element := range value {
			if err := setFlag(flag, element); err != nil {
				return err
			}
		}
		return nil
	case string, int64, bool:
		if err := flag.Value.Set(fmt.Sprint(value)); err != nil {
			return fmt.Errorf("invalid value %q: %w", fmt.Sprint(value), err)
		}
		return nil
	}
	return fmt.Errorf("expected a quoted string, an integer or a boolean, not %v", value)
}

func formatKey(flagName string) string { return strings.ReplaceAll(flagName, "-", "_") }
