package rpc

import (
	"crypto/tls"
	"io"
)

// link is an authenticated byte stream.
type link struct {
	socket     *socket
	stream     io.ReadWriter // TLS over socket, or socket itself.
	recordSize int           // Plaintext per TLS record.
	isResumed  bool
}

// clientRecordSize is the record size of a client's requests. crypto/tls keeps an input buffer for the largest record
// that a connection has ever received, and a server has thousands of client connections.
const clientRecordSize = 2 << 10

func newLink(socket *socket, tlsConn *tls.Conn) *link {
	if tlsConn == nil {
		return &link{socket: socket, stream: socket, recordSize: maxRecordSize}
	}
	return &link{socket: socket, stream: tlsConn, recordSize: maxRecordSize, isResumed: tlsConn.ConnectionState().DidResume}
}

// recordWriter packs frames into full TLS records, and flushes the socket whenever flushSize bytes have collected.
type recordWriter struct {
	link           *link
	record         []byte
	unflushedBytes int
	err            error
}

func (w *recordWriter) writeBytes(data []byte) {
	if plaintext, isPlaintext := w.link.stream.(*socket); isPlaintext && len(data) >= flushSize {
		if w.finishRecord(); w.err == nil {
			w.err, w.unflushedBytes = plaintext.writeDirectly(data), 0
			plaintext.bulkLoop.yieldFromBulk()
		}
		return
	}
	recordSize := w.link.recordSize
	for len(data) > 0 && w.err == nil {
		count := min(len(data), recordSize-len(w.record))
		if count == recordSize {
			w.writeRecord(data[:count])
		} else if w.record = append(w.record, data[:count]...); len(w.record) == recordSize {
			w.finishRecord()
		}
		data = data[count:]
	}
}

func (w *recordWriter) finishRecord() {
	if len(w.record) > 0 && w.err == nil {
		w.writeRecord(w.record)
	}
	w.record = w.record[:0]
}

func (w *recordWriter) writeRecord(record []byte) {
	if _, w.err = w.link.stream.Write(record); w.err != nil {
		return
	}
	if w.unflushedBytes += len(record); w.unflushedBytes >= flushSize {
		w.unflushedBytes = 0
		_, w.err = w.link.socket.flushOutput(true)
		w.link.socket.bulkLoop.yieldFromBulk()
	}
}

// encodeFrames writes frames to the stream and leaves the last bytes for the caller to flush. It omits expired
// requests. It blocks only if the frames hold flushSize bytes or more.
func (l *link) encodeFrames(frames []frame) error {
	buffer := recordBuffers.get()
	defer recordBuffers.put(buffer)
	writer := recordWriter{link: l, record: (*buffer)[:0]}
	startedAt := getTimestamp()
	if counters := l.socket.counters; counters != nil {
		counters.SentFrameCount.Add(uint64(len(frames)))
	}
	for index := range frames {
		f := &frames[index]
		p := prefix{kind: f.kind, method: f.method, isRetry: f.isRetry, id: f.id, headerSize: len(f.header), bodySize: len(f.body),
			sentAt: uint32(startedAt.Microseconds()), recipient: f.recipient}
		if f.deadline != 0 {
			now := getTimestamp()
			if p.timeout, p.sentAt = max(f.deadline-now, 0), uint32(now.Microseconds()); p.timeout == 0 && f.kind == kindRequest {
				continue
			}
		} else if f.kind == kindResponse {
			p.timeout = f.getPacingDelay(startedAt)
		}
		if len(writer.record)+prefixSize >= l.recordSize {
			writer.finishRecord()
		}
		writer.record = p.appendTo(writer.record)
		writer.writeBytes(f.header)
		writer.writeBytes(f.body)
	}
	writer.finishRecord()
	return writer.err
}
