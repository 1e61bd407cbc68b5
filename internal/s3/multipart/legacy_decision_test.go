package multipart

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// signLegacyToken returns token with the MAC of disk format 2.
func (f *fixture) signLegacyToken(token wire.Token, entry *object.Entry) wire.Token {
	config, err := f.node.Dispatcher.GetConfig(f.Context(), testBucket)
	require.NoError(f, err)
	mac := hmac.New(sha256.New, f.node.Reconfigurer.Coordinator.TokenKey)
	require.NoError(f, binary.Write(mac, binary.BigEndian, []uint64{uint64(config.GetBucketID()), entry.ComputeLegacyDigest(),
		token.Version.Timestamp, token.Version.OperationID, token.Version.CASCount, token.WriterID, uint64(token.ModifiedAt)}))
	mac.Write([]byte(entry.Key))
	token.MAC = [16]byte(mac.Sum(nil))
	return token
}

// legacyKeys include one that disk format 3 escapes in the hidden keys of an upload.
var legacyKeys = []string{"key", "a" + object.KeySeparator + "b"}

// createConditionalToken returns a token for the successor of the version of "key". It ignores the upgrade base.
func (f *fixture) createConditionalToken() wire.Token {
	probe, err := f.Dispatcher.ProbeKey(f.Context(), testBucket, "key")
	require.NoError(f, err)
	config := f.getBucketConfig()
	base := probe.ReadVersion.GetInstanceBase(uint64(config.GetBucketID()), config.Epoch)
	return wire.Token{Version: base.GetSuccessor(), WriterID: probe.WriterID | 1, ModifiedAt: probe.ModifiedAt}
}

// putConditionalObject writes "key" as a conditional put of disk format 2 does.
func (f *fixture) putConditionalObject(content string) {
	entry, token := dispatch.DescribeInlineBody([]byte(content)), f.createConditionalToken()
	entry.Key, entry.Version, entry.WriterID = "key", token.Version, token.WriterID
	require.NoError(f, f.node.Reconfigurer.Coordinator.WriteVersioned(f.Context(), f.getBucketConfig(), replica.Item{Entry: &entry, Body: []byte(content)}))
}

func createTimestampedToken() wire.Token {
	return wire.Token{Version: object.Version{Timestamp: uint64(time.Now().UnixNano()), OperationID: 1}}
}

// legacyComplete runs the steps of a Complete of disk format 2.
type legacyComplete struct {
	*fixture
	upload *Upload
	parts  []PartReference
	entry  *object.Entry
	token  wire.Token
}

// prepareLegacyComplete creates an open upload of "key" whose only part is "a".
func (f *fixture) prepareLegacyComplete(token wire.Token) *legacyComplete {
	return f.prepareLegacyCompleteOfKey("key", token)
}

func (f *fixture) prepareLegacyCompleteOfKey(key string, token wire.Token) *legacyComplete {
	name := Name{Bucket: testBucket, Key: key, ID: createID(time.Now())[:legacyIDLength] + "02"}
	writeRecord := func() *Upload {
		_, err := f.Dispatcher.Write(f.Context(), testBucket, &object.Entry{Key: name.getRecordKey()}, nil, dispatch.WriteOptions{})
		require.NoError(f, err)
		upload, err := f.GetUpload(f.Context(), name)
		require.NoError(f, err)
		return upload
	}
	part, err := f.addPart(writeRecord(), 1, "a")
	require.NoError(f, err)
	upload := writeRecord() // An earlier release does not settle the record.
	entry, err := f.assembleEntry(f.Context(), upload, []PartReference{part}, CompleteOptions{})
	require.NoError(f, err)
	entry.MD5, entry.Attributes = md5.Sum(part.MD5[:]), nil
	return &legacyComplete{f, upload, []PartReference{part}, entry, f.signLegacyToken(token, entry)}
}

func (c *legacyComplete) storeDecision() {
	decided, err := c.replaceRecord(c.Context(), c.upload, c.upload.createDecidedRecord(c.entry, c.token))
	require.NoError(c, err)
	require.NotNil(c, decided)
}

func (c *legacyComplete) acceptDecision() {
	synctest.Wait() // The acceptor may be outside the quorum that has acknowledged the chunk.
	c.acceptRecord(c.upload, c.upload.createDecidedRecord(c.entry, c.token))
}

// putTimestampedObject writes an empty "key" as an unconditional put of disk format 2 does.
func (f *fixture) putTimestampedObject() {
	config, err := f.node.Dispatcher.GetConfig(f.Context(), testBucket)
	require.NoError(f, err)
	entry := &object.Entry{Key: "key", MD5: md5.Sum(nil), Version: createTimestampedToken().Version}
	require.NoError(f, f.node.Reconfigurer.Coordinator.WriteVersioned(f.Context(), config, replica.Item{Entry: entry}))
	time.Sleep(time.Second) // The next timestamp is higher.
}

func (c *legacyComplete) storeObject() {
	_, err := c.Dispatcher.WriteWithToken(c.Context(), testBucket, c.token, c.entry, nil)
	require.NoError(c, err)
}

// retryComplete runs against sources that have forgotten the instance of the decision.
func (c *legacyComplete) retryComplete(options CompleteOptions) error {
	_, err := (&Service{Dispatcher: &forgetfulDispatcher{Dispatcher: c.Dispatcher}, Clock: c.Clock}).Complete(c.Context(), c.upload.Name, c.parts, options)
	return err
}

func TestLegacyDecisionPrecedesLaterWrite(t *testing.T) {
	for _, key := range legacyKeys {
		checkLegacyDecisionPrecedesLaterWrite(t, key)
	}
}

func checkLegacyDecisionPrecedesLaterWrite(t *testing.T, key string) {
	for name, test := range map[string]struct{ isConditional, isStored bool }{
		"conditional": {true, false}, "conditional and stored": {true, true}, "timestamped": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInBothEpochs(t, func(f *fixture) {
				token := createTimestampedToken()
				if test.isConditional {
					token = f.createConditionalToken()
				}
				legacy := f.prepareLegacyCompleteOfKey(key, token)
				if legacy.storeDecision(); test.isStored {
					legacy.storeObject()
				}
				f.putObject(key, "later", blind.Write)
				if !test.isConditional {
					f.createSweeper(f.Dispatcher, f.node.Store)(2 * decisionGrace)
				}
				require.NoError(f, legacy.retryComplete(ifAbsent))
				require.Equal(f, "later", f.readObject(key))
				require.Zero(f, f.countEntries(object.PartPrefix))
			})
		})
	}
}

// The Abort's own proposal would commit the decision.
func TestAcceptedLegacyDecisionDoesNotOverwriteLaterWrite(t *testing.T) {
	for name, options := range map[string]dispatch.WriteOptions{"blind": blind.Write, "conditional": ifPresent} {
		t.Run(name, func(t *testing.T) {
			runInBothEpochs(t, func(f *fixture) {
				f.putTimestampedObject()
				legacy := f.prepareLegacyComplete(createTimestampedToken())
				legacy.acceptDecision()
				f.putObject("key", "later", options)
				require.ErrorIs(f, f.Abort(f.Context(), legacy.upload.Name), ErrNoSuchUpload)
				require.Equal(f, "later", f.readObject("key"))
			})
		})
	}
}

func TestLegacyDecisionDoesNotOverwriteLegacyConditionalPut(t *testing.T) {
	for name, leaveDecision := range map[string]func(*legacyComplete){"accepted": (*legacyComplete).acceptDecision, "stored": (*legacyComplete).storeDecision} {
		t.Run(name, func(t *testing.T) {
			runInBothEpochs(t, func(f *fixture) {
				f.putTimestampedObject()
				token := createTimestampedToken()
				f.putConditionalObject("later")
				legacy := f.prepareLegacyComplete(token)
				leaveDecision(legacy)
				_, err := f.Dispatcher.CreateToken(f.Context(), testBucket, &object.Entry{Key: "key"}, ifAbsent.Write)
				require.Equal(f, wire.CodePreconditionFailed, wire.GetCode(err))
				require.Equal(f, "later", f.readObject("key"))
				_, err = f.GetUpload(f.Context(), legacy.upload.Name)
				require.NoError(f, err)
				require.Equal(f, "later", f.readObject("key"))
				_, err = f.Complete(f.Context(), legacy.upload.Name, legacy.parts, blind)
				require.NoError(f, err)
				require.Equal(f, "a", f.readObject("key"))
			})
		})
	}
}

// The key of the record is not escaped.
func TestLegacyDecisionOfKeyWithSeparatorDoesNotOverwriteLaterPut(t *testing.T) {
	runInBothEpochs(t, func(f *fixture) {
		const key = "a" + object.KeySeparator + "b"
		legacy := f.prepareLegacyCompleteOfKey(key, createTimestampedToken())
		legacy.storeDecision()
		f.putObject(key, "later", blind.Write)
		require.ErrorIs(f, f.Abort(f.Context(), legacy.upload.Name), ErrNoSuchUpload)
		require.Equal(f, "later", f.readObject(key))
	})
}

func TestOpenLegacyUploadIsFencedOnceAndCompletes(t *testing.T) {
	runInBothEpochs(t, func(f *fixture) {
		legacy := f.prepareLegacyComplete(createTimestampedToken())
		var versions []object.Version
		for range 2 {
			f.putObject("key", "put", blind.Write)
			upload, err := f.GetUpload(f.Context(), legacy.upload.Name)
			require.NoError(f, err)
			versions = append(versions, upload.record.Version)
		}
		require.Equal(f, versions[0], versions[1])
		_, err := f.Complete(f.Context(), legacy.upload.Name, legacy.parts, blind)
		require.NoError(f, err)
		require.Equal(f, "a", f.readObject("key"))
	})
}

func TestLegacyDecisionThatHasLostKeepsParts(t *testing.T) {
	for name, isOnlyAccepted := range map[string]bool{"stored": false, "accepted": true} {
		t.Run(name, func(t *testing.T) {
			runInBothEpochs(t, func(f *fixture) {
				token := f.createConditionalToken()
				f.putConditionalObject("winner")
				legacy := f.prepareLegacyComplete(token)
				if isOnlyAccepted {
					legacy.acceptDecision()
				} else {
					legacy.storeDecision()
				}
				f.putObject("key", "later", blind.Write)
				require.NoError(f, legacy.retryComplete(blind))
				require.Equal(f, "a", f.readObject("key"))
				require.Zero(f, f.countEntries(object.PartPrefix))
			})
		})
	}
}

// The two histories leave the same data: the earlier release has deleted either the decision's object or that of another write.
// So in both the outcome is unknown, and no retry writes the object.
func TestLegacyDecisionBelowLegacyDelete(t *testing.T) {
	for name, hasWon := range map[string]bool{"won": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			runInBothEpochs(t, func(f *fixture) {
				token := f.createConditionalToken()
				if !hasWon {
					f.putConditionalObject("winner")
				}
				legacy := f.prepareLegacyComplete(token)
				if legacy.storeDecision(); hasWon {
					legacy.storeObject()
				}
				config, err := f.node.Dispatcher.GetConfig(f.Context(), testBucket)
				require.NoError(f, err)
				tombstone := &object.Entry{Key: "key", IsTombstone: true, Version: createTimestampedToken().Version}
				require.NoError(f, f.node.Reconfigurer.Coordinator.WriteVersioned(f.Context(), config, replica.Item{Entry: tombstone}))
				err = legacy.retryComplete(ifAbsent)
				require.Equal(f, wire.CodeOutcomeUnknown, wire.GetCode(err), "%v", err)
				require.Error(f, legacy.retryComplete(ifAbsent))
				require.Equal(f, absent, f.readObject("key"))
			})
		})
	}
}
