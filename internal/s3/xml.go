package s3

import (
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/payload"
)

const (
	xmlDeclaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
	xmlNamespace   = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
	// ownerID is reported as the owner of everything, because rights belong to access keys and not to accounts.
	ownerID     = "reelstore"
	ownerMarkup = "<ID>" + ownerID + "</ID><DisplayName>" + ownerID + "</DisplayName>"
)

// xmlDocument builds a response. encoding/xml is not used because it replaces the control characters of a key, where S3
// writes character references, and because its reflection would dominate the cost of a listing.
type xmlDocument struct {
	text         []byte
	root         string
	isURLEncoded bool // Applies to addKey.
}

func startDocument(root string) *xmlDocument {
	d := &xmlDocument{text: append(append(make([]byte, 0, 512), xmlDeclaration+"<"...), root...), root: root}
	if root != "Error" {
		d.text = append(d.text, xmlNamespace...)
	}
	d.text = append(d.text, '>')
	return d
}

func (d *xmlDocument) finishDocument() []byte {
	d.closeElement(d.root)
	return d.text
}

func (d *xmlDocument) openElement(name string) {
	d.text = append(append(append(d.text, '<'), name...), '>')
}

func (d *xmlDocument) closeElement(name string) {
	d.text = append(append(append(d.text, "</"...), name...), '>')
}

func (d *xmlDocument) addMarkup(markup string) { d.text = append(d.text, markup...) }

func (d *xmlDocument) addText(name, value string) {
	d.openElement(name)
	for _, c := range value {
		if c < ' ' || c == '&' || c == '<' || c == '>' {
			d.text = append(strconv.AppendInt(append(d.text, "&#"...), int64(c), 10), ';')
		} else {
			d.text = utf8.AppendRune(d.text, c)
		}
	}
	d.closeElement(name)
}

// replaceInvalidXML replaces the characters that XML 1.0 forbids by U+FFFD.
func replaceInvalidXML(text string) string {
	return strings.Map(func(c rune) rune {
		if c < ' ' && c != '\t' && c != '\n' && c != '\r' || c == '\ufffe' || c == '\uffff' {
			return utf8.RuneError
		}
		return c
	}, text)
}

func (d *xmlDocument) addOptionalText(name, value string) {
	if value != "" {
		d.addText(name, value)
	}
}

// addRequestKey repeats the request's key, unless XML 1.0 forbids one of its characters. A client would then reject the
// whole document, and it could take a key with replaced characters for the stored one.
func (d *xmlDocument) addRequestKey(key string) {
	if replaceInvalidXML(key) == key {
		d.addText("Key", key)
	}
}

// addKey adds a key or a part of one, as the request's encoding-type demands.
func (d *xmlDocument) addKey(name, value string) {
	if !d.isURLEncoded {
		d.addText(name, value)
		return
	}
	d.openElement(name)
	d.text = message.AppendEscaped(d.text, value, true)
	d.closeElement(name)
}

func (d *xmlDocument) addOptionalKey(name, value string) {
	if value != "" {
		d.addKey(name, value)
	}
}

func (d *xmlDocument) addNumber(name string, value int64) {
	d.openElement(name)
	d.text = strconv.AppendInt(d.text, value, 10)
	d.closeElement(name)
}

func (d *xmlDocument) addBool(name string, value bool) { d.addText(name, strconv.FormatBool(value)) }

// addTime truncates to seconds, so that a listing agrees with the Last-Modified header.
func (d *xmlDocument) addTime(name string, unixNanoseconds int64) {
	d.openElement(name)
	d.text = time.Unix(0, unixNanoseconds).UTC().AppendFormat(d.text, time.RFC3339)
	d.text = append(d.text[:len(d.text)-len("Z")], ".000Z"...)
	d.closeElement(name)
}

func (d *xmlDocument) addETag(md5 [16]byte, partCount uint32) {
	d.openElement("ETag")
	d.text = appendETag(d.text, md5, partCount)
	d.closeElement("ETag")
}

func (d *xmlDocument) addOwner(name string) {
	d.openElement(name)
	d.addMarkup(ownerMarkup)
	d.closeElement(name)
}

func (d *xmlDocument) addStorageClass() { d.addText("StorageClass", standardStorageClass) }

func (d *xmlDocument) addChecksumValue(checksum payload.Checksum) {
	if checksum.Algorithm != nil {
		d.addText("Checksum"+checksum.Algorithm.Name, checksum.Value)
	}
}

func (d *xmlDocument) addChecksum(checksum payload.Checksum) {
	if d.addChecksumValue(checksum); checksum.Algorithm != nil {
		d.addText("ChecksumType", checksum.GetType())
	}
}

func (d *xmlDocument) addCommonPrefix(prefix string) {
	d.openElement("CommonPrefixes")
	d.addKey("Prefix", prefix)
	d.closeElement("CommonPrefixes")
}
