package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
)

// maxRulesFileSize leaves room for any indentation of the 16 KiB that a bucket's rules may take.
const maxRulesFileSize = 1 << 20

// readRules refuses all that encoding/json would ignore or replace, because a misread filter would expire too much.
func readRules(input io.Reader, path string) (rules lifecycle.Rules, err error) {
	if path != standardStream {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxRulesFileSize+1))
	if err != nil {
		return nil, err
	} else if len(text) > maxRulesFileSize {
		return nil, fmt.Errorf("the rules exceed the limit of %d bytes", maxRulesFileSize)
	} else if !utf8.Valid(text) {
		return nil, errors.New("the rules are not valid UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&rules); err != nil {
		return nil, fmt.Errorf(`expected an array such as [{"prefix": "logs/", "expiration_days": 30}]: %w`, err)
	} else if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("text follows the array of rules")
	}
	return rules, checkRulesValue(json.NewDecoder(bytes.NewReader(text)), "rules", false)
}

// checkRulesValue consumes the valid JSON value at path, and refuses a null or a repeated name in it. encoding/json ignores the
// case of a rule's fields, but not that of its tags.
func checkRulesValue(decoder *json.Decoder, path string, isCaseSensitive bool) error {
	opening, err := decoder.Token()
	if err != nil {
		return err
	} else if opening == nil {
		return fmt.Errorf("%s is null, expected a value", path)
	} else if _, isContainer := opening.(json.Delim); !isContainer {
		return nil
	}
	isSeen := map[string]bool{}
	for index := 0; decoder.More(); index++ {
		memberPath, isObject := fmt.Sprintf("%s[%d]", path, index), opening == json.Delim('{')
		if isObject {
			token, _ := decoder.Token()
			name, _ := token.(string)
			identifier := name
			if !isCaseSensitive {
				identifier = cases.Fold().String(name)
			}
			if isSeen[identifier] {
				return fmt.Errorf("%s repeats the field %q", path, name)
			}
			isSeen[identifier], memberPath = true, path+"."+name
		}
		if err := checkRulesValue(decoder, memberPath, isObject); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
