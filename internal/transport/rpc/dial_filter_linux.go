package rpc

import (
	"errors"
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// setDialShare makes the kernel drop SYN segments for listener at random, so that share of them pass, and all that carry
// priorityTrafficClass. A share of 1 removes the filter.
func setDialShare(listener net.Listener, share float64) error {
	return controlListener(listener, func(descriptor int) error {
		if share < 1 {
			program := compileDialFilter(share)
			return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		}
		if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); !errors.Is(err, unix.ENOENT) {
			return err
		}
		return nil
	})
}

// compileDialFilter returns a classic BPF program. Accepted sockets inherit it, and it passes all their segments.
func compileDialFilter(share float64) []unix.SockFilter {
	const (
		loadByte, loadHalfWord, loadWord = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		applyMask, jumpIfEqual           = unix.BPF_ALU | unix.BPF_AND, unix.BPF_JMP | unix.BPF_JEQ
		ipHeaderOffset                   = 1<<32 - 0x100000    // SKF_NET_OFF
		randomOffset                     = 1<<32 - 0x1000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
		tcpFlagsOffset, flagSYN          = 13, 0x02
		versionMask, version6, dscpMask  = 0xf0, 0x60, 0xfc
	)
	// A jump skips Jt instructions if its condition holds, and otherwise Jf.
	return []unix.SockFilter{
		{Code: loadByte, K: tcpFlagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET, K: flagSYN, Jf: 12}, // To the last instruction.
		{Code: loadByte, K: ipHeaderOffset},
		{Code: applyMask, K: versionMask},
		{Code: jumpIfEqual, K: version6, Jt: 2},
		{Code: loadByte, K: ipHeaderOffset + 1}, // IPv4's type of service.
		{Code: unix.BPF_JMP | unix.BPF_JA, K: 2},
		{Code: loadHalfWord, K: ipHeaderOffset}, // IPv6's traffic class follows the 4 bits of the version.
		{Code: unix.BPF_ALU | unix.BPF_RSH, K: 4},
		{Code: applyMask, K: dscpMask},
		{Code: jumpIfEqual, K: priorityTrafficClass, Jt: 3},
		{Code: loadWord, K: randomOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: uint32(share * math.MaxUint32), Jf: 1},
		{Code: unix.BPF_RET, K: 0},              // Drop.
		{Code: unix.BPF_RET, K: math.MaxUint32}, // Pass.
	}
}
