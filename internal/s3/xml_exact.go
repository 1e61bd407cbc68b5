package s3

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// readExactXML is readXML for a document of which no part may be ignored, as a filter that would then select too much. It refuses
// what encoding/xml skips or overwrites: an unknown element, a repeated one whose field is no slice, an attribute, text beside
// child elements, and an empty number. The fields of document may have a name as their tag, but no path.
func (r *request) readExactXML(maxSize int64, document any) error {
	text, err := r.readBody(maxSize)
	if err != nil {
		return err
	}
	return parseExactXML(text, document)
}

func parseExactXML(text []byte, document any) error {
	if err := parseXML(text, document); err != nil {
		return err
	}
	decoder := xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	rootCount := 0
	_, err := checkContent(decoder, "the body", false, func(name string) (reflect.Type, error) {
		if rootCount++; rootCount > 1 {
			return nil, s3error.New(s3error.MalformedXML, "element %.200s follows the end of the document", name)
		}
		return reflect.TypeOf(document).Elem(), nil
	})
	return err
}

// checkElement consumes the element that start has opened, and checks that valueType has a field for all of it.
func checkElement(decoder *xml.Decoder, start xml.StartElement, valueType reflect.Type) error {
	subject := fmt.Sprintf("element %.200s", start.Name.Local)
	for _, attribute := range start.Attr {
		if attribute.Name.Local != "xmlns" && attribute.Name.Space != "xmlns" {
			return s3error.New(s3error.MalformedXML, "%s has the attribute %.200s, expected none", subject, attribute.Name.Local)
		}
	}
	for valueType.Kind() == reflect.Pointer || valueType.Kind() == reflect.Slice {
		valueType = valueType.Elem()
	}
	isScalar, isSeen := valueType.Kind() != reflect.Struct || valueType == reflect.TypeFor[time.Time](), map[string]bool{}
	hasText, err := checkContent(decoder, subject, isScalar, func(name string) (reflect.Type, error) {
		if isScalar {
			return nil, s3error.New(s3error.MalformedXML, "%s contains the element %.200s, expected only text", subject, name)
		}
		fieldTypes := listElementTypes(valueType)
		fieldType := fieldTypes[name]
		if fieldType == nil {
			return nil, s3error.New(s3error.NotImplemented, "element %.200s is not supported in %s; expected one of %s", name, subject,
				strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", "))
		} else if isSeen[name] && fieldType.Kind() != reflect.Slice {
			return nil, s3error.New(s3error.MalformedXML, "%s repeats the element %s", subject, name)
		}
		isSeen[name] = true
		return fieldType, nil
	})
	if err == nil && isScalar && !hasText && valueType.Kind() != reflect.String {
		return s3error.New(s3error.MalformedXML, "%s is empty, expected a value", subject)
	}
	return err
}

// checkContent consumes the content of subject up to its end, and checks each child against the type that getChildType returns.
func checkContent(decoder *xml.Decoder, subject string, allowsText bool, getChildType func(name string) (reflect.Type, error)) (hasText bool, err error) {
	for {
		token, err := decoder.Token()
		if err == io.EOF {
			return hasText, nil
		} else if err != nil {
			return false, s3error.New(s3error.MalformedXML, "the body is not an XML document: %v", err)
		}
		switch token := token.(type) {
		case xml.EndElement:
			return hasText, nil
		case xml.CharData:
			if hasText = hasText || len(bytes.TrimSpace(token)) > 0; hasText && !allowsText {
				return false, s3error.New(s3error.MalformedXML, "%s contains the text %.200q, expected only elements", subject, string(token))
			}
		case xml.StartElement:
			childType, err := getChildType(token.Name.Local)
			if err == nil {
				err = checkElement(decoder, token, childType)
			}
			if err != nil {
				return false, err
			}
		}
	}
}

// listElementTypes returns the types of the fields of structType, by the names of the elements that they receive.
func listElementTypes(structType reflect.Type) map[string]reflect.Type {
	fieldTypes := map[string]reflect.Type{}
	for field := range structType.Fields() {
		if tag, options, _ := strings.Cut(field.Tag.Get("xml"), ","); field.Name != "XMLName" && options != "attr" {
			fieldTypes[cmp.Or(tag, field.Name)] = field.Type
		}
	}
	return fieldTypes
}
