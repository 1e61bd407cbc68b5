package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// readValue returns a copy of the value of key, or nil. No index value is empty.
func readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if err != nil {
		return nil, ignoreNotFound(err)
	}
	return bytes.Clone(value), closer.Close()
}

// readOperation returns the operation stored under key, or the zero operation.
func readOperation(reader pebble.Reader, key []byte) (*operation, error) {
	value, closer, err := reader.Get(key)
	if err != nil {
		return absentRow, ignoreNotFound(err)
	}
	decoded, err := decodeOperation(value)
	return decoded, errors.Join(err, closer.Close())
}

// absentRow is the zero operation. It is never modified.
var absentRow = &operation{}

func ignoreNotFound(err error) error {
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	return err
}

// errStopScan ends scanRange without an error.
var errStopScan = errors.New("scan stopped")

// scanRange visits the durable rows from lower up to, but excluding, upper. The arguments of visit are valid only
// during the call.
func (s *Store) scanRange(lower, upper []byte, visit func(key, value []byte) error) error {
	if err := s.beginRead(); err != nil {
		return err
	}
	defer s.endRead()
	iterator, err := s.index.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	return errors.Join(visitRows(iterator, visit), iterator.Close())
}

func visitRows(iterator *pebble.Iterator, visit func(key, value []byte) error) error {
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = visit(iterator.Key(), value)
		}
		if errors.Is(err, errStopScan) {
			break
		} else if err != nil {
			return err
		}
	}
	return iterator.Error()
}

func (s *Store) scanPrefix(prefix []byte, visit func(key, value []byte) error) error {
	return s.scanRange(prefix, computePrefixEnd(prefix), visit)
}

// scanOperations visits the entries, chunks, records, removals or damage rows whose keys start with prefix.
func (s *Store) scanOperations(prefix []byte, visit func(*operation) error) error {
	return s.scanPrefix(prefix, func(key, value []byte) error {
		if key[0] == tableKeyspace && !isOperationRow(key) {
			return nil
		}
		decoded, err := decodeOperation(value)
		if err != nil {
			return err
		}
		return visit(decoded)
	})
}
