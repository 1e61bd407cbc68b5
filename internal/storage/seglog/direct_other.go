//go:build !linux

package seglog

import "errors"

func openDirectFile(string) (writerAtCloser, error) { return nil, errors.ErrUnsupported }

func allocateAligned(size int) []byte { return make([]byte, size) }
