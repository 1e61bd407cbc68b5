package server

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

var (
	variablePattern = regexp.MustCompile(`\$(\w+|\{\w+\})`)
	// pathListPattern matches the ways in which other stores list several disks.
	pathListPattern = regexp.MustCompile(`[,;:] ?/|\{.*(\.\.|,).*\}|\*`)
)

// pathValue is a flag value that holds one path.
type pathValue string

// Set implements pflag.Value.
func (p *pathValue) Set(path string) error {
	if hasTildePrefix(path) {
		return errors.New(`"~" is not expanded: give an absolute path, or start with "./~" for a file of that name`)
	}
	if variable := variablePattern.FindString(path); variable != "" {
		return fmt.Errorf("%q is not expanded: give the path itself", variable)
	}
	*p = pathValue(path)
	return nil
}

func (p *pathValue) String() string { return string(*p) }

// Type implements pflag.Value.
func (*pathValue) Type() string { return "string" }

// dataDirectoryValue also refuses a second path, because a node does not spread its data over several directories.
type dataDirectoryValue struct{ *pathValue }

// Set implements pflag.Value.
func (d dataDirectoryValue) Set(path string) error {
	if list := pathListPattern.FindString(path); list != "" {
		return fmt.Errorf("a node has one data directory, and %q looks like a list of them; run one node for each disk", list)
	}
	if d.String() != "" && d.String() != path {
		return fmt.Errorf("a node has one data directory, which is already set to %q", d.String())
	}
	return d.pathValue.Set(path)
}

func hasTildePrefix(path string) bool { return strings.HasPrefix(path, "~") }
