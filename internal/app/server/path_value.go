package server

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
)

// pathResolver is a flag value whose paths the TOML file gives relative to itself.
type pathResolver interface{ resolvePaths(baseDirectory string) }

var variablePattern = regexp.MustCompile(`\$[{(]?[A-Za-z_]\w*[})]?`)

// pathValue is a flag value that holds one path.
type pathValue string

// Set implements pflag.Value. It refuses what only a shell expands, which would otherwise name a new, empty directory.
func (p *pathValue) Set(path string) error {
	switch variable := variablePattern.FindString(path); {
	case strings.HasPrefix(path, "~"):
		return errors.New(`"~" is not expanded: give an absolute path, or start with "./~" for a file of that name`)
	case variable != "":
		return fmt.Errorf("%q is not expanded: write out its value, or rename a file that has it in its name", variable)
	case strings.TrimSpace(path) != path:
		return errors.New("the path starts or ends with white space")
	}
	*p = pathValue(path)
	return nil
}

func (p *pathValue) resolvePaths(baseDirectory string) {
	if path := p.String(); path != "" && path != noMarkDirectory && !filepath.IsAbs(path) {
		*p = pathValue(filepath.Join(baseDirectory, path))
	}
}

func (p *pathValue) String() string { return string(*p) }

// Type implements pflag.Value.
func (*pathValue) Type() string { return "string" }
