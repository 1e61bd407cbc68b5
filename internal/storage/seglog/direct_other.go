//go:build !linux

package seglog

import (
	"errors"
	"os"
)

func openDirectReader(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func openDirectFile(string) (writerAtCloser, error) { return nil, errors.ErrUnsupported }

func allocateAligned(size int) []byte { return make([]byte, size) }
