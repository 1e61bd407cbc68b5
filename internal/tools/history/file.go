package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A history file is fileMagic, one version byte, and blocks. A block is a 32-bit big-endian length and that many bytes.
// The first block is the Header as JSON. Each further block is a History, encoded with msgp and compressed with zstd,
// which adds a checksum. An empty block ends the file, so that a truncated file is never checked as a complete one.
const (
	fileMagic     = "reelstore-history\n"
	formatVersion = 2
	maxBlockSize  = 256 << 20
)

// Header describes the process that recorded a history file.
type Header struct {
	RunID      string   `json:"run_id"`
	Host       string   `json:"host"` // Histories from different hosts have different clocks.
	ShardIndex int      `json:"shard_index"`
	ShardCount int      `json:"shard_count"`
	Phases     []string `json:"phases"`
	IsSample   bool     `json:"sample,omitempty"` // The file has only some of the operations, and no other records.
}

// Writer appends to a history file. It is safe for concurrent use.
type Writer struct {
	encoder *zstd.Encoder
	mutex   sync.Mutex
	file    *os.File
	err     error // The first failure.
}

// CreateFile creates or truncates the history file at path.
func CreateFile(path string, header Header) (*Writer, error) {
	encodedHeader, err := json.Marshal(header)
	if err != nil {
		return nil, fmt.Errorf("encode history header: %w", err)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4))
	if err != nil {
		return nil, fmt.Errorf("create history compressor: %w", err)
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	writer := &Writer{encoder: encoder, file: file}
	_, writer.err = file.Write(append([]byte(fileMagic), formatVersion))
	writer.writeBlock(encodedHeader, nil)
	return writer, nil
}

// Append writes batch, which the caller may reuse afterwards. Close reports failures.
func (w *Writer) Append(batch *History) {
	encoded, err := batch.MarshalMsg(nil)
	w.writeBlock(w.encoder.EncodeAll(encoded, nil), err)
}

func (w *Writer) writeBlock(block []byte, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = err
	}
	if w.err == nil {
		_, w.err = w.file.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(block))), block...))
	}
}

// Close ends the file, and returns the first failure of any write.
func (w *Writer) Close() error {
	w.writeBlock(nil, nil)
	if err := errors.Join(w.err, w.encoder.Close(), w.file.Close()); err != nil {
		return fmt.Errorf("write history file: %w", err)
	}
	return nil
}

// ReadFile passes each batch of the history file at path to visit. If visit is nil it reads only the header.
func ReadFile(path string, visit func(*History)) (Header, error) {
	file, err := os.Open(path)
	if err != nil {
		return Header{}, fmt.Errorf("open history file: %w", err)
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	header, err := readHeader(reader)
	if err == nil && visit != nil {
		err = readBatches(reader, visit)
	}
	if err != nil {
		return header, fmt.Errorf("read history file %s: %w", path, err)
	}
	return header, nil
}

func readHeader(reader io.Reader) (Header, error) {
	var header Header
	prefix := make([]byte, len(fileMagic)+1)
	if _, err := io.ReadFull(reader, prefix); err != nil || string(prefix[:len(fileMagic)]) != fileMagic {
		return header, errors.New("not a history file; `reelstore bench --history FILE` writes one")
	}
	if version := prefix[len(fileMagic)]; version != formatVersion {
		return header, fmt.Errorf("format version is %d; this program reads version %d", version, formatVersion)
	}
	block, err := readBlock(reader)
	if err == nil {
		err = json.Unmarshal(block, &header)
	}
	return header, err
}

func readBatches(reader io.Reader, visit func(*History)) error {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockSize), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var decoded []byte
	for blockIndex := 1; ; blockIndex++ {
		block, err := readBlock(reader)
		if err != nil || len(block) == 0 {
			return err
		}
		var batch History
		if decoded, err = decoder.DecodeAll(block, decoded[:0]); err == nil {
			_, err = batch.UnmarshalMsg(decoded)
		}
		if err != nil {
			return fmt.Errorf("block %d is damaged: %w", blockIndex, err)
		}
		visit(&batch)
	}
}

func readBlock(reader io.Reader) ([]byte, error) {
	var length uint32
	if err := binary.Read(reader, binary.BigEndian, &length); err != nil {
		return nil, fmt.Errorf("file is truncated: %w", err)
	}
	if length > maxBlockSize {
		return nil, fmt.Errorf("block has %d bytes; the limit is %d", length, maxBlockSize)
	}
	block := make([]byte, length)
	if _, err := io.ReadFull(reader, block); err != nil {
		return nil, fmt.Errorf("file is truncated: %w", err)
	}
	return block, nil
}
