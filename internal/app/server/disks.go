package server

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// portsPerDisk is the distance between the ports of the nodes of consecutive disks.
const portsPerDisk = 10

// IsSupervisor reports whether the process runs no node itself, but one process for each disk.
func (c *Config) IsSupervisor() bool { return len(c.DataDirectories) > 1 && c.Disk == 0 }

// ListDisks returns the numbers of the disks that are not retired.
func (c *Config) ListDisks() (numbers []int) {
	for index, directory := range c.DataDirectories {
		if directory != "" {
			numbers = append(numbers, index+1)
		}
	}
	return numbers
}

// SelectDisk returns the settings of the node of the disk with number. The first keeps the ID and the ports, so that a
// server with one disk can gain others.
func (c *Config) SelectDisk(number int) Config {
	selected := *c
	selected.Disk, selected.DataDirectory = number, c.DataDirectories[number-1]
	if number == 1 {
		return selected
	}
	selected.NodeID, selected.Seeds = fmt.Sprintf("%s-disk%d", c.NodeID, number), append(slices.Clone(c.Seeds), c.Address)
	for _, address := range []*string{&selected.Address, &selected.ListenAddress, &selected.S3ListenAddress, &selected.AdminListenAddress} {
		if host, portText, err := net.SplitHostPort(*address); err == nil {
			port, _ := strconv.Atoi(portText) // validateSettings has parsed it.
			*address = net.JoinHostPort(host, strconv.Itoa(port+(number-1)*portsPerDisk))
		}
	}
	return selected
}

// validateDisks returns the first setting that is invalid for the node of some disk, or that two of them would share, or nil.
func (c *Config) validateDisks() *settingError {
	var directories, addresses, owners []string
	for _, number := range c.ListDisks() {
		disk := c.SelectDisk(number)
		if invalid := disk.validateSettings(); invalid != nil {
			return &settingError{invalid.name, fmt.Errorf("for disk %d: %w", number, invalid.cause)}
		}
		directory := filepath.Clean(disk.DataDirectory)
		if slices.Contains(directories, directory) {
			return &settingError{"data-dir", fmt.Errorf("%q is listed twice", directory)}
		}
		directories = append(directories, directory)
		for _, address := range []string{cmp.Or(disk.ListenAddress, disk.Address), disk.S3ListenAddress, disk.AdminListenAddress} {
			for index, other := range addresses {
				if err := checkDistinctAddresses(address, other, owners[index]); err != nil {
					return &settingError{"data-dir", fmt.Errorf("each disk adds %d to every port, so for disk %d %w", portsPerDisk, number, err)}
				}
			}
			addresses, owners = append(addresses, address), append(owners, fmt.Sprint("disk ", number))
		}
	}
	return nil
}

// CheckDiskDirectory fails if the directory of one of several disks is absent. The node does not create it, because it
// would then fill the filesystem below a disk that has not been mounted.
func (c *Config) CheckDiskDirectory() error {
	if _, err := os.Stat(c.DataDirectory); err != nil && len(c.DataDirectories) > 1 {
		return fmt.Errorf("--data-dir: disk %d: %w; mount the disk, and create the directory if the disk is new", c.Disk, err)
	}
	return nil
}

// CheckDiskDirectories fails if a disk's path is not a directory, or if two lead to the same one through a link or a mount.
// It reads every disk, so a node does not call it: a hung disk would block the start of the others.
func (c *Config) CheckDiskDirectories() error {
	infos := make([]os.FileInfo, len(c.DataDirectories))
	for _, number := range c.ListDisks() {
		disk := c.SelectDisk(number)
		info, err := os.Stat(disk.DataDirectory)
		if err != nil {
			return disk.CheckDiskDirectory()
		}
		if !info.IsDir() {
			return fmt.Errorf("--data-dir: %q is not a directory", disk.DataDirectory)
		}
		if index := slices.IndexFunc(infos, func(other os.FileInfo) bool { return os.SameFile(info, other) }); index >= 0 {
			return fmt.Errorf("--data-dir: %q and %q are the same directory", c.DataDirectories[index], disk.DataDirectory)
		}
		infos[number-1] = info
	}
	return nil
}
