package main

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"
)

// probe holds the speeds of one core and of the disk, without the store.
type probe struct {
	SortsPerSecond float64 `json:"sorts_per_second"` // Of 20,000 integers.
	// TransferBytesPerSecond counts bytes that are encrypted, sent through a TCP connection on loopback, received and decrypted.
	TransferBytesPerSecond float64 `json:"transfer_bytes_per_second"`
	DiskBytesPerSecond     float64 `json:"disk_bytes_per_second"` // Of 4 MiB writes with an fsync each.
}

// measureBestRate returns the calls of work per second, from the fastest of repeatCount. The others met other processes.
func measureBestRate(repeatCount int, work func() error) (float64, error) {
	best := time.Duration(math.MaxInt64)
	for range repeatCount {
		start := time.Now()
		if err := work(); err != nil {
			return 0, err
		}
		best = min(best, time.Since(start))
	}
	return 1 / best.Seconds(), nil
}

func probeMachine(directory string) (measured probe, err error) {
	unsorted, sorted := rand.New(rand.NewPCG(1, 1)).Perm(20_000), make([]int, 20_000)
	measured.SortsPerSecond, _ = measureBestRate(30, func() error {
		copy(sorted, unsorted)
		slices.Sort(sorted)
		return nil
	})
	if measured.TransferBytesPerSecond, err = probeTransfer(); err == nil {
		measured.DiskBytesPerSecond, err = probeDisk(directory)
	}
	return measured, err
}

func probeTransfer() (bytesPerSecond float64, err error) {
	const recordSize, recordCount = 16 << 10, 32
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return 0, err
	}
	defer receiver.Close()
	block, _ := aes.NewCipher(make([]byte, 16)) // The sizes of the key and the block are valid.
	aead, _ := cipher.NewGCM(block)
	nonce, plain, sealed := make([]byte, aead.NonceSize()), make([]byte, recordSize), make([]byte, recordSize+aead.Overhead())
	rate, err := measureBestRate(30, func() (err error) {
		for index := 0; index < recordCount && err == nil; index++ {
			if _, err = sender.Write(aead.Seal(sealed[:0], nonce, plain, nil)); err == nil {
				_, readErr := io.ReadFull(receiver, sealed)
				_, err = aead.Open(plain[:0], nonce, sealed, nil)
				err = errors.Join(readErr, err)
			}
		}
		return err
	})
	return rate * recordSize * recordCount, err
}

func probeDisk(directory string) (bytesPerSecond float64, err error) {
	file, err := os.CreateTemp(directory, "probe")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	block := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block) // It never fails.
	rate, err := measureBestRate(4, func() error {
		_, err := file.Write(block)
		return errors.Join(err, file.Sync())
	})
	return rate * float64(len(block)), err
}
