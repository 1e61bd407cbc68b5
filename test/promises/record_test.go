package promises

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

type outcome string

const (
	outcomeOK           outcome = "ok"
	outcomeNotFound     outcome = "not found"
	outcomePrecondition outcome = "precondition failed"
	outcomeNoBucket     outcome = "no such bucket"
	outcomeRefused      outcome = "refused"
	outcomeUnknown      outcome = "unknown"
	outcomeDenied       outcome = "access denied"
	// These outcomes are violations in themselves.
	outcomeUnordered outcome = "listing out of order"
	outcomeNoUpload  outcome = "no such upload"
)

// newUnexpectedOutcome is for an error that no injected fault justifies.
func newUnexpectedOutcome(err error) outcome { return outcome("unexpected error: " + err.Error()) }

// isFailure reports whether o is one of the two outcomes that a fault justifies.
func (o outcome) isFailure() bool { return o == outcomeRefused || o == outcomeUnknown }

type kind string

const (
	kindGet    kind = "get"
	kindPut    kind = "put"
	kindDelete kind = "delete"
)

const minPartSize = 5 << 20

// absentETag stands for a key without an object.
const absentETag = "absent"

// never is the end of a write with an unknown outcome.
const never = time.Duration(math.MaxInt64)

type objectName struct{ bucket, key string }

// value is a body that one put writes. Its ETag identifies it.
type value struct {
	eTag        string
	seed        uint64
	size        int
	count       int // The value of a counter.
	isMultipart bool
	copySource  *objectName // The object from which an S3 client copies the body, or nil.
}

// splitParts returns the parts of a multipart upload of body.
func splitParts(body []byte) [][]byte { return slices.Collect(slices.Chunk(body, minPartSize)) }

func (v *value) generateBody() []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], v.seed)
	body := make([]byte, v.size)
	_, _ = rand.NewChaCha8(seed).Read(body)
	return body
}

// operation is one call on one key.
type operation struct {
	objectName
	client       string
	kind         kind
	eTag         string // Written or read.
	expectedETag string // The condition of a write, or "".
	outcome      outcome
	start, end   time.Duration
}

func (o *operation) mayTakeEffect() bool {
	return o.kind != kindGet && (o.outcome == outcomeOK || o.outcome == outcomeUnknown)
}

// listing is one complete listing of prefix. A common prefix has no ETag in eTags.
type listing struct {
	bucket, prefix, delimiter string
	client                    string
	eTags                     map[string]string
	start, end                time.Duration
}

// recorder holds what the clients sent and received. It shares no code with internal/tools/history.
type recorder struct {
	origin time.Time
	values sync.Map // ETag to *value.

	mutex      sync.Mutex
	operations map[objectName][]operation
	listings   []listing
	violations []string
	failures   []string // The requests that were refused or have an unknown outcome.
	counts     map[string]int
}

func newRecorder() *recorder {
	return &recorder{origin: time.Now(), operations: map[objectName][]operation{}, counts: map[string]int{}}
}

func (r *recorder) getTime() time.Duration { return time.Since(r.origin) }

// createValue completes template with a seed, unless it has one, and the ETag that the store must report.
func (r *recorder) createValue(template value) (*value, []byte) {
	template.seed = cmp.Or(template.seed, rand.Uint64())
	body := template.generateBody()
	if template.eTag = fmt.Sprintf("%x", md5.Sum(body)); template.isMultipart {
		var digests []byte
		for _, part := range splitParts(body) {
			digest := md5.Sum(part)
			digests = append(digests, digest[:]...)
		}
		template.eTag = fmt.Sprintf("%x-%d", md5.Sum(digests), len(digests)/md5.Size)
	}
	r.values.Store(template.eTag, &template)
	return &template, body
}

func (r *recorder) findValue(eTag string) *value {
	stored, _ := r.values.Load(eTag)
	found, _ := stored.(*value)
	return found
}

// checkBody reports a violation unless body is the value with eTag, from offset on.
func (r *recorder) checkBody(name objectName, eTag string, offset int, body []byte) {
	if written := r.findValue(eTag); written == nil || !bytes.Equal(written.generateBody()[offset:], body) {
		r.addViolation("%v: the %d bytes from offset %d with ETag %s were never written", name, len(body), offset, eTag)
	}
}

func (r *recorder) addOperation(added operation) {
	if added.end = r.getTime(); added.outcome == outcomeUnknown {
		added.end = never
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[fmt.Sprintf("%s %s", added.kind, added.outcome)]++
	if added.outcome.isFailure() {
		r.failures = append(r.failures, fmt.Sprintf("%+v", added))
		clientType, _, _ := strings.Cut(added.client, "-")
		r.counts["failure of "+clientType]++
	}
	if added.kind != kindGet || added.outcome == outcomeOK {
		r.operations[added.objectName] = append(r.operations[added.objectName], added)
	}
}

func (r *recorder) addListing(added listing) {
	added.end = r.getTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts["listing"]++
	r.listings = append(r.listings, added)
}

func (r *recorder) addViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violations = append(r.violations, fmt.Sprintf("at %v: ", r.getTime())+fmt.Sprintf(format, arguments...))
}

// addFailure records a read that did not succeed. It is a violation unless a fault can justify result.
func (r *recorder) addFailure(request string, result outcome) {
	if !result.isFailure() {
		r.addViolation("%s: %s", request, result)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures = append(r.failures, fmt.Sprintf("%s: %s", request, result))
}

func (r *recorder) countEvent(event string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[event]++
}
