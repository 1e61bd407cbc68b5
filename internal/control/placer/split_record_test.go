package placer

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestSplitRecordHoldsPointsWithLongCommonPrefix(t *testing.T) {
	record, prefix := &SplitRecord{BucketID: 2, Revision: 3}, ""
	for len(prefix) < 980 {
		prefix += rand.Text()
	}
	for index := range adminapi.MaxRequestedPartitionCount {
		record.Points = append(record.Points, fmt.Sprintf("%s%04d%.4s", prefix, index, rand.Text()))
	}
	document, err := json.Marshal(record)
	require.NoError(t, err)
	require.LessOrEqual(t, len(document), object.MaxInlineSize)
	require.NoError(t, CheckSplitPoints(record.Points))
	var decoded *SplitRecord
	require.NoError(t, json.Unmarshal(document, &decoded))
	require.Equal(t, record, decoded)

	for index := range record.Points {
		record.Points[index] = strings.Join([]string{rand.Text(), rand.Text(), rand.Text(), rand.Text()}, "/")
	}
	require.ErrorContains(t, CheckSplitPoints(record.Points), "request fewer partitions")
}

func TestSplitRecordOfDiskFormat2Decodes(t *testing.T) {
	var decoded SplitRecord
	require.NoError(t, json.Unmarshal([]byte(`{"bucket_id":2,"revision":3,"points":["g","m"]}`), &decoded))
	require.Equal(t, SplitRecord{BucketID: 2, Revision: 3, Points: []string{"g", "m"}}, decoded)
}
