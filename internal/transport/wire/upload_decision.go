package wire

import (
	"encoding/base64"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// DecodeUploadDecision returns the write of key that the record of a decided multipart upload has fixed (R6).
func DecodeUploadDecision(key string, record *object.Entry) (entry *object.Entry, token Token, err error) {
	encoded, err := base64.StdEncoding.DecodeString(record.GetAttribute(object.UploadTokenAttribute))
	if err == nil {
		_, err = token.UnmarshalMsg(encoded)
	}
	if err != nil {
		return nil, token, NewError(CodeInternal, "upload record %q has a malformed token: %v", record.Key, err)
	}
	return &object.Entry{Key: key, Size: record.Size, MD5: record.MD5, PartCount: uint32(len(record.Extents)),
		Extents: record.Extents, Attributes: object.RemoveReservedAttributes(record.Attributes)}, token, nil
}
