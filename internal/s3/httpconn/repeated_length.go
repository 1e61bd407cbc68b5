package httpconn

import "bytes"

// Read implements net.Conn.
func (c *Connection) Read(buffer []byte) (int, error) {
	isRequestStart := !c.IsServing() // The server reads from an idle connection only when it has no input left.
	count, err := c.readPlaintext(buffer)
	if isRequestStart {
		count = len(removeRepeatedLength(buffer[:count]))
	}
	return count, err
}

// removeRepeatedLength removes, in place, a header line of a PUT that repeats its Content-Length, as RFC 9110, section 8.6
// permits. rclone sends one with a presigned upload, and fasthttp refuses it. input starts with the request line, and may end anywhere.
func removeRepeatedLength(input []byte) []byte {
	const name = "content-length:"
	if !bytes.HasPrefix(input, []byte("PUT ")) {
		return input
	}
	var first []byte
	end := 0
	for line := range bytes.Lines(input) {
		if end += len(line); len(line) <= len("\r\n") || !bytes.HasSuffix(line, []byte("\r\n")) {
			break
		} else if len(line) < len(name) || !bytes.EqualFold(line[:len(name)], []byte(name)) {
			continue
		}
		if first == nil {
			first = line
		} else if bytes.EqualFold(line, first) {
			return append(input[:end-len(line)], input[end:]...)
		}
	}
	return input
}
