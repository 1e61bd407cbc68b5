// Package message parses the head of an HTTP request into the form that S3 signatures and operations use.
package message

import (
	"bytes"
	"net/url"
	"strings"

	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// Field is a header, a query parameter or a form field.
type Field struct {
	Name, Value string
}

// Fields is a list in request order. A name may repeat.
type Fields []Field

// Lookup returns the first value of name.
func (f Fields) Lookup(name string) (value string, isPresent bool) {
	for index := range f {
		if f[index].Name == name {
			return f[index].Value, true
		}
	}
	return "", false
}

// Get returns the first value of name, or "".
func (f Fields) Get(name string) string {
	value, _ := f.Lookup(name)
	return value
}

// Has reports whether name is present.
func (f Fields) Has(name string) bool {
	_, isPresent := f.Lookup(name)
	return isPresent
}

// Request is the head of an HTTP request.
type Request struct {
	Method  string
	RawPath string // As sent.
	Path    string // Form-decoded, so "+" is a space as in Amazon S3, and otherwise not normalized.
	Query   Fields // Percent-decoded.
	// Headers have lower-case names, each once: the values of a repeated header are joined by commas. They end
	// with the x-amz-* query parameters, because presigners move such headers into the URL.
	Headers Fields
	// SentHeaderCount is the number of Headers that are not from the query.
	SentHeaderCount int

	buffer []byte
}

// Parse replaces r by the request with the given target and header lines. It reuses the slices of r, and copies the
// input into one string.
func (r *Request) Parse(method string, target, headerLines []byte) error {
	r.buffer = append(append(r.buffer[:0], target...), headerLines...)
	for line := range bytes.Lines(r.buffer[len(target):]) {
		for index := 0; index < len(line) && line[index] != ':'; index++ {
			if 'A' <= line[index] && line[index] <= 'Z' {
				line[index] += 'a' - 'A'
			}
		}
	}
	text := string(r.buffer)
	r.Method, r.Query, r.Headers = method, r.Query[:0], r.Headers[:0]
	if err := r.parseHeaders(text[len(target):]); err != nil {
		return err
	}
	if err := r.parseTarget(text[:len(target)]); err != nil {
		return err
	}
	return r.copyQueryToHeaders()
}

func (r *Request) parseHeaders(text string) error {
	for line := range strings.Lines(text) {
		if line == "\r\n" || line == "\n" {
			break
		}
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || line[0] == ' ' || line[0] == '\t' {
			return s3error.New(s3error.BadRequest, "a header line is folded or has no colon")
		}
		value = trimBlanks(value)
		if earlier, isRepeated := r.Headers.Lookup(name); isRepeated {
			value = earlier + "," + value
			r.SetHeader(name, value)
		} else {
			r.Headers = append(r.Headers, Field{name, value})
		}
	}
	return nil
}

// trimBlanks removes ASCII white space only, because a header value is not necessarily UTF-8.
func trimBlanks(text string) string {
	for len(text) > 0 && text[0] <= ' ' {
		text = text[1:]
	}
	for len(text) > 0 && text[len(text)-1] <= ' ' {
		text = text[:len(text)-1]
	}
	return text
}

func (r *Request) parseTarget(target string) (err error) {
	if !strings.HasPrefix(target, "/") {
		// A client that is configured with a proxy sends an absolute URL.
		_, afterScheme, hasScheme := strings.Cut(target, "://")
		index := strings.IndexByte(afterScheme, '/')
		if !hasScheme || index < 0 {
			return s3error.New(s3error.InvalidURI, "the request target is neither a path nor an absolute URL")
		}
		target = afterScheme[index:]
	}
	rawPath, rawQuery, _ := strings.Cut(target, "?")
	r.RawPath = rawPath
	if r.Path, err = url.QueryUnescape(rawPath); err != nil {
		return s3error.New(s3error.InvalidURI, "path: %v", err)
	}
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if parameter == "" {
			continue
		}
		name, value, _ := strings.Cut(parameter, "=")
		if name, err = url.QueryUnescape(name); err == nil {
			value, err = url.QueryUnescape(value)
		}
		if err != nil {
			return s3error.New(s3error.InvalidURI, "query: %v", err)
		}
		r.Query = append(r.Query, Field{name, value})
	}
	return nil
}

// SetHeader replaces or adds the header with the lower-case name.
func (r *Request) SetHeader(name, value string) {
	for index := range r.Headers {
		if r.Headers[index].Name == name {
			r.Headers[index].Value = value
			return
		}
	}
	r.Headers = append(r.Headers, Field{name, value})
}

func (r *Request) copyQueryToHeaders() error {
	r.SentHeaderCount = len(r.Headers)
	for _, parameter := range r.Query {
		if !IsAmazonHeader(parameter.Name) {
			continue
		}
		if !IsToken(parameter.Name) {
			return s3error.New(s3error.InvalidArgument, "parameter name %q is not an HTTP token", parameter.Name)
		}
		name := strings.ToLower(parameter.Name)
		if value, isPresent := r.Headers.Lookup(name); !isPresent {
			r.Headers = append(r.Headers, Field{name, parameter.Value})
		} else if value != parameter.Value {
			return s3error.New(s3error.InvalidArgument, "the request has two different values of %s", name)
		}
	}
	return nil
}

// IsAmazonHeader reports whether name starts with "x-amz-", in any case.
func IsAmazonHeader(name string) bool {
	const prefix = "x-amz-"
	return len(name) >= len(prefix) && strings.EqualFold(name[:len(prefix)], prefix)
}

// IsToken reports whether name has only the characters that a header name may have.
func IsToken(name string) bool {
	return !strings.ContainsFunc(name, func(c rune) bool { return c <= ' ' || c > '~' || strings.ContainsRune(`"(),/:;<=>?@[\]{}`, c) })
}

// AppendEscaped appends text with every byte percent-encoded except the unreserved characters of RFC 3986 and, if
// isPath is set, the slash.
func AppendEscaped(output []byte, text string, isPath bool) []byte {
	const hexDigits = "0123456789ABCDEF"
	for index := range len(text) {
		switch c := text[index]; {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9',
			c == '-', c == '.', c == '_', c == '~', c == '/' && isPath:
			output = append(output, c)
		default:
			output = append(output, '%', hexDigits[c>>4], hexDigits[c&15])
		}
	}
	return output
}

// EscapePath returns text as AppendEscaped encodes a path.
func EscapePath(text string) string { return string(AppendEscaped(nil, text, true)) }
