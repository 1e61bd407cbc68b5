package server

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// listType is the pflag type of the flags that a TOML array may set.
const listType = "stringSlice"

const maxDiskCount = 128

var rangePattern = regexp.MustCompile(`\{(\d{1,9})\.\.\.?(\d{1,9})\}`)

// pathListValue is a flag value that collects paths. Commas separate them, and {1...4} stands for each number of that range.
type pathListValue []string

// Set implements pflag.Value.
func (l *pathListValue) Set(text string) error {
	for pattern := range strings.SplitSeq(text, ",") {
		if err := l.appendPattern(pattern); err != nil {
			return err
		}
	}
	return nil
}

func (l *pathListValue) appendPattern(pattern string) error {
	match := rangePattern.FindStringSubmatch(pattern)
	if match == nil {
		var path pathValue
		switch err := path.Set(pattern); {
		case err != nil:
			return err
		case strings.ContainsAny(pattern, "{}*"):
			return fmt.Errorf("%q is not expanded: write a range as {1...4}", pattern)
		case len(*l) == maxDiskCount:
			return fmt.Errorf("a server has at most %d data directories", maxDiskCount)
		}
		*l = append(*l, pattern)
		return nil
	}
	first, _ := strconv.Atoi(match[1]) // The pattern admits only numbers.
	last, _ := strconv.Atoi(match[2])
	if first > last {
		return fmt.Errorf("the range %s is empty", match[0])
	}
	for number := first; number <= last; number++ {
		if err := l.appendPattern(strings.Replace(pattern, match[0], fmt.Sprintf("%0*d", len(match[1]), number), 1)); err != nil {
			return err
		}
	}
	return nil
}

func (l *pathListValue) resolvePaths(baseDirectory string) {
	for index := range *l {
		(*pathValue)(&(*l)[index]).resolvePaths(baseDirectory)
	}
}

func (l *pathListValue) String() string { return strings.Join(*l, ",") }

// Type implements pflag.Value.
func (*pathListValue) Type() string { return listType }
