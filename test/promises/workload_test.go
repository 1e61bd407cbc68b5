package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// generationLength is how long the clients write to one set of keys. Older keys stay, and are read again.
const generationLength = 500 * time.Millisecond

var (
	bucketNames = []string{"bucket-a", "bucket-b", "bucket-c"}
	hotCounter  = objectName{bucketNames[0], counterPrefix + "-hot"}
)

// readObject returns the ETag, absentETag, or "" after a failure.
func (c *testCluster) readObject(reader store, name objectName) string {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	read, offset := operation{objectName: name, client: reader.getName(), kind: kindGet, start: c.getTime()}, rand.N(2)*rand.N(minValueSize)
	var body []byte
	switch read.eTag, body, read.outcome = reader.getObject(ctx, name, offset); read.outcome {
	case outcomeOK:
		c.checkBody(name, read.eTag, offset, body)
	case outcomeNotFound:
		read.eTag, read.outcome = absentETag, outcomeOK
	default:
		read.eTag = ""
	}
	c.addResult(read)
	return read.eTag
}

func (c *testCluster) addResult(result operation) {
	switch result.outcome {
	case outcomeOK, outcomeNotFound, outcomePrecondition, outcomeRefused, outcomeUnknown:
	default:
		if result.outcome != outcomeDenied || !c.isDenialExpected {
			c.addViolation("unexpected outcome of %+v", result)
		}
		result.outcome = outcomeRefused
	}
	c.addOperation(result)
}

const minValueSize = 16

func drawValue(writer store) value {
	drawn := value{size: minValueSize + rand.N(8000)}
	if rand.N(60) == 0 {
		drawn.size = 200<<10 + rand.N(2<<20) // Inline, or one to three chunks.
	}
	_, isS3 := writer.(s3Store)
	drawn.isMultipart = isS3 && rand.N(4) == 0
	return drawn
}

func (c *testCluster) writeObject(writer store, name objectName, template value, expectedETag string) outcome {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	written, body := c.createValue(template)
	put := operation{objectName: name, client: writer.getName(), kind: kindPut, eTag: written.eTag, expectedETag: expectedETag, start: c.getTime()}
	put.outcome = writer.putObject(ctx, name, written, body, expectedETag)
	c.addResult(put)
	return put.outcome
}

// incrementCounter makes one attempt to increment the counter in name.
func (c *testCluster) incrementCounter(writer store, name objectName, next value) {
	eTag := c.readObject(writer, name)
	if next.count = 1; eTag == "" {
		return
	} else if current := c.findValue(eTag); current != nil {
		next.count = current.count + 1
	}
	if c.writeObject(writer, name, next, eTag) == outcomeOK {
		c.countEvent("counter increment")
	}
}

// runRandomOperation runs one operation on a key that other clients use at the same time.
func (c *testCluster) runRandomOperation(user store) {
	generation, choice := c.getGeneration(), rand.N(100)
	if choice < 10 {
		generation = rand.N(generation + 1)
	}
	bucket := pickRandom(bucketNames)
	name := objectName{bucket, drawKey(generation)}
	switch {
	case choice < 35:
		c.readObject(user, name)
	case choice < 55:
		c.writeObject(user, name, drawValue(user), "")
	case choice < 68:
		if eTag := c.readObject(user, name); eTag != "" {
			c.writeObject(user, name, drawValue(user), eTag)
		}
	case choice < 80:
		c.deleteObject(user, name)
	case choice < 90:
		c.incrementCounter(user, objectName{bucket, counterPrefix}, drawValue(user))
	default:
		c.listObjects(user, bucket, formatGeneration(generation), pickRandom([]string{"", "/"}))
	}
}

func (c *testCluster) getGeneration() int { return int(c.getTime() / generationLength) }

func formatGeneration(generation int) string { return fmt.Sprintf("%05d/", generation) }

func drawKey(generation int) string {
	return fmt.Sprintf("%s%d/%d", formatGeneration(generation), rand.N(4), rand.N(2))
}

func (c *testCluster) deleteObject(user store, name objectName) {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	deletion := operation{objectName: name, client: user.getName(), kind: kindDelete, eTag: absentETag, start: c.getTime()}
	deletion.outcome = user.deleteObject(ctx, name)
	c.addResult(deletion)
}

// listObjects returns the items, or nil after a failure.
func (c *testCluster) listObjects(user store, bucket, prefix, delimiter string) map[string]string {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	listed := listing{bucket: bucket, prefix: prefix, delimiter: delimiter, client: user.getName(), start: c.getTime()}
	var result outcome
	switch listed.eTags, result = user.listObjects(ctx, bucket, prefix, delimiter); result {
	case outcomeOK:
		c.addListing(listed)
	default:
		c.addFailure(fmt.Sprintf("listing %+v", listed), result)
	}
	return listed.eTags
}

// copyObject writes a new key in any generation, copies it to a key that other clients use, and deletes it.
func (c *testCluster) copyObject(user s3Store) {
	bucket, template := pickRandom(bucketNames), drawValue(user)
	source := objectName{bucket, fmt.Sprintf("%s-source-%x", drawKey(rand.N(c.getGeneration()+1)), rand.Uint32())}
	if template.seed = rand.Uint64(); rand.N(4) == 0 {
		template.size = 200<<10 + rand.N(1<<20)
	}
	if c.writeObject(user, source, value{seed: template.seed, size: template.size}, "") != outcomeOK {
		return
	}
	template.copySource = &source
	// After an unknown outcome the source stays, because the copy may not have read it yet.
	switch result := c.writeObject(user, objectName{bucket, drawKey(c.getGeneration())}, template, ""); result {
	case outcomeOK:
		c.countEvent("copy")
		c.deleteObject(user, source)
	case outcomeNotFound:
		c.addViolation("a copy did not find its source %v", source)
	}
}

func (c *testCluster) createBucket(ctx context.Context, name string) outcome {
	return pickRandom(c.stores).createBucket(ctx, name)
}

// runBucketCycles creates, fills and deletes one name through random clients, until an outcome is not definite.
func (c *testCluster) runBucketCycles(stop context.Context, bucket string) {
	for stop.Err() == nil && c.runBucketCycle(bucket, c.createBucket) {
		c.countEvent("bucket cycle")
	}
}

func (c *testCluster) runBucketCycle(bucket string, createBucket func(context.Context, string) outcome) (isComplete bool) {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	name, written := objectName{bucket, "key"}, &value{size: minValueSize}
	checkStep := func(step string, expected outcome, run func(store) outcome) bool {
		user := pickRandom(c.stores)
		actual := run(user)
		if actual != expected && actual != outcomeRefused && actual != outcomeUnknown {
			c.addViolation("bucket %s: %s through %s returned %q, expected %q", bucket, step, user.getName(), actual, expected)
		}
		return actual == expected
	}
	getObject := func(user store) outcome {
		_, _, result := user.getObject(ctx, name, 0)
		return result
	}
	putObject := func(user store) outcome { return user.putObject(ctx, name, written, written.generateBody(), "") }
	deleteBucket := func(user store) outcome { return user.deleteBucket(ctx, bucket) }
	if !checkStep("creation", outcomeOK, func(store) outcome { return createBucket(ctx, bucket) }) ||
		!checkStep("read of a new bucket", outcomeNotFound, getObject) {
		return false
	}

	// R13: of a put and a deletion that race, exactly one succeeds.
	deletions := make(chan outcome)
	go func() { deletions <- deleteBucket(pickRandom(c.stores)) }()
	time.Sleep(rand.N(6 * time.Millisecond))
	switch put, deletion := putObject(pickRandom(c.stores)), <-deletions; {
	case put == outcomeOK && deletion == outcomeOK:
		c.addViolation("bucket %s was deleted with an acknowledged object; a read of it returns %q", bucket, getObject(pickRandom(c.stores)))
		return false
	case put == outcomeNoBucket && deletion == outcomePrecondition:
		c.addViolation("a put did not find bucket %s, whose deletion was refused", bucket)
		return false
	case deletion == outcomeOK:
		c.countEvent("deletion before a racing put")
	case put != outcomeOK || deletion != outcomePrecondition ||
		!checkStep("read after a refused deletion", outcomeOK, getObject) ||
		!checkStep("deletion of the object", outcomeOK, func(user store) outcome { return user.deleteObject(ctx, name) }) ||
		!checkStep("deletion", outcomeOK, deleteBucket):
		return false
	}
	return checkStep("read of a deleted bucket", outcomeNoBucket, getObject)
}
