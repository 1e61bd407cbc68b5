package s3

import (
	"cmp"
	"errors"
	"io"
	"mime"
	mimemultipart "mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/postpolicy"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/signature"
)

// maxFormFieldBytes bounds what is read of a form before its signature is checked, MIME framing included.
const maxFormFieldBytes = 32 << 10

// formFile is the content of a form's file field. Its errors are S3 errors.
type formFile struct {
	*mimemultipart.Part
	hashedBody io.Reader // nil, or the request's body, whose hash is verified at its end.
}

func (f formFile) Read(buffer []byte) (int, error) {
	count, err := f.Part.Read(buffer)
	if err == io.EOF && f.hashedBody != nil { //nolint:errorlint // A wrapped io.EOF is a failure.
		_, err = io.Copy(io.Discard, f.hashedBody)
		err = cmp.Or(err, io.EOF)
	}
	if err != nil && err != io.EOF && s3error.GetCode(err) == (s3error.Code{}) { //nolint:errorlint // A wrapped io.EOF is a failure.
		err = convertReadError(err)
	}
	return count, err
}

// readForm returns the fields that precede the file, with lower-case names, and the unread file.
func readForm(contentType string, body io.Reader) (form message.Fields, file formFile, err error) {
	mediaType, parameters, _ := mime.ParseMediaType(contentType)
	if mediaType != "multipart/form-data" || parameters["boundary"] == "" {
		return nil, file, s3error.New(s3error.MalformedPOSTRequest, "Content-Type is %q, expected multipart/form-data with a boundary", contentType)
	}
	limited := &io.LimitedReader{R: body, N: maxFormFieldBytes}
	parts := mimemultipart.NewReader(limited, parameters["boundary"])
	for err == nil {
		var part *mimemultipart.Part
		if part, err = parts.NextRawPart(); err != nil {
			break
		}
		name := strings.ToLower(part.FormName())
		if name == "file" && limited.N > 0 {
			limited.N = 2 * maxPutSize
			return form, formFile{Part: part}, nil
		}
		if form.Has(name) {
			return nil, file, s3error.New(s3error.InvalidArgument, "form field %q is repeated", name)
		}
		var value []byte
		value, err = io.ReadAll(part)
		form = append(form, message.Field{Name: name, Value: string(value)})
	}
	switch {
	case limited.N == 0:
		return nil, file, s3error.New(s3error.MaxPostPreDataLengthExceeded, "the fields before the file exceed %d bytes", maxFormFieldBytes)
	case errors.Is(err, io.EOF):
		return nil, file, s3error.New(s3error.InvalidArgument, "the form has no file field")
	}
	return nil, file, s3error.New(s3error.MalformedPOSTRequest, "the body is not valid multipart/form-data: %v", err)
}

// openForm is readForm for the request's body. An x-amz-content-sha256 header covers that whole body, so a mismatch fails
// the last read of file.
func (r *request) openForm() (form message.Fields, file formFile, err error) {
	contentType, payloadHash := r.Headers.Get("content-type"), r.Headers.Get(signature.PayloadHashHeader)
	if payloadHash == "" || payloadHash == signature.UnsignedPayload {
		return readForm(contentType, r.openClientReader())
	}
	body, err := payload.NewReader(r.openClientReader(),
		payload.Options{Headers: message.Fields{{Name: signature.PayloadHashHeader, Value: payloadHash}}, Size: -1, MaxSize: 2 * maxPutSize})
	if err != nil {
		return nil, file, err
	}
	form, file, err = readForm(contentType, body)
	file.hashedBody = body
	return form, file, err
}

func (r *request) postObject() error {
	for _, header := range r.Headers {
		if header.Name == "content-md5" || payload.IsChecksumHeader(header.Name) {
			return s3error.New(s3error.NotImplemented, "%s supports %s only as a form field", r.operation.name, header.Name)
		}
	}
	form, file, err := r.openForm()
	if err != nil {
		return err
	}
	if err := expandFileName(form, file.FileName()); err != nil {
		return err
	}
	policy, err := r.authorizeForm(form)
	if err != nil {
		return err
	}
	if err := r.rejectUnsupportedFeatures(append(slices.Clip(form), message.Field{Name: aclHeader, Value: form.Get("acl")})); err != nil {
		return err
	}
	attributes, err := parseAttributes(form)
	if err == nil {
		attributes, err = addFormTags(attributes, form)
	}
	if err != nil {
		return err
	}
	algorithm, err := payload.FindAlgorithm(form.Get(payload.AlgorithmHeader))
	if err != nil {
		return err
	}
	body, err := payload.NewReader(file, payload.Options{Headers: form, Size: -1, MinSize: policy.MinSize, MaxSize: min(policy.MaxSize, maxPutSize), Algorithm: algorithm})
	if err != nil {
		return err
	}
	entry, err := r.storeObject(body, attributes, writeCondition{})
	if err != nil {
		return err
	}
	r.setChecksumHeaders(body.GetChecksum())
	return r.writePostResult(form, &entry)
}

// expandFileName replaces ${filename} in every field. The base64 of a policy or a signature cannot contain it.
func expandFileName(form message.Fields, fileName string) error {
	const variable = "${filename}"
	baseName := fileName[strings.LastIndexAny(fileName, `/\`)+1:] // A browser may send a Windows path.
	addedBytes := 0
	for index, field := range form {
		if addedBytes += strings.Count(field.Value, variable) * len(baseName); addedBytes > maxFormFieldBytes {
			return s3error.New(s3error.MaxPostPreDataLengthExceeded, "the expansions of %s exceed %d bytes", variable, maxFormFieldBytes)
		}
		form[index].Value = strings.ReplaceAll(field.Value, variable, baseName)
	}
	return nil
}

// authorizeForm sets the request's key, and checks the form's signature and policy.
func (r *request) authorizeForm(form message.Fields) (policy *postpolicy.Policy, err error) {
	if r.key = form.Get("key"); r.key == "" {
		return nil, s3error.New(s3error.InvalidArgument, "the form has no key field before its file")
	}
	if err := validateKey(r.key); err != nil {
		return nil, err
	}
	if r.claim, err = signature.ParseFormClaim(form); err != nil {
		return nil, err
	}
	if err := r.verifyClaim(form.Get(sessionTokenHeader)); err != nil {
		return nil, err
	}
	if _, err := r.authorizeClient(r.bucket, directory.Access{Action: directory.ActionUpload, Key: r.key}); err != nil {
		return nil, err
	}
	if policy, err = postpolicy.Parse(form.Get("policy")); err != nil {
		return nil, err
	}
	// The policy applies to the actual bucket and key.
	effective := slices.DeleteFunc(slices.Clone(form), func(field message.Field) bool { return field.Name == "bucket" || field.Name == "key" })
	effective = append(effective, message.Field{Name: "bucket", Value: r.bucket}, message.Field{Name: "key", Value: r.key})
	return policy, policy.Check(effective, r.server.options.Clock())
}

// getObjectURL returns the URL of the request's key, in the request's addressing style.
func (r *request) getObjectURL() string {
	location := url.URL{Scheme: "http", Host: r.Headers.Get("host"), Path: "/" + r.key}
	if r.connection.IsTLS() || r.server.options.IsBehindProxy && r.Headers.Get("x-forwarded-proto") == "https" {
		location.Scheme = "https"
	}
	if r.hostBucket == "" {
		location.Path = "/" + r.bucket + location.Path
	}
	location.RawPath = message.EscapePath(location.Path)
	return location.String()
}

func (r *request) startObjectResult(root, eTag string) *xmlDocument {
	document := startDocument(root)
	document.addText("Location", r.getObjectURL())
	document.addText("Bucket", r.bucket)
	document.addRequestKey(r.key)
	document.addText("ETag", quoteETag(eTag))
	return document
}

func (r *request) writePostResult(form message.Fields, entry *object.Entry) error {
	r.setETag(entry)
	for _, field := range []string{"success_action_redirect", "redirect"} {
		if target, err := url.Parse(form.Get(field)); err == nil && target.IsAbs() {
			target.RawQuery = strings.TrimPrefix(target.RawQuery+"&bucket="+r.bucket+"&key="+url.QueryEscape(r.key)+
				"&etag="+url.QueryEscape(quoteETag(entry.GetETag())), "&")
			r.setHeader("Location", target.String())
			r.http.SetStatusCode(http.StatusSeeOther)
			return nil
		}
	}
	r.setHeader("Location", r.getObjectURL())
	switch form.Get("success_action_status") {
	case "200":
		return nil
	case "201":
		r.http.SetStatusCode(http.StatusCreated)
		return r.writeDocument(r.startObjectResult("PostResponse", entry.GetETag()))
	}
	return r.writeNoContent()
}
