package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"ecstore/internal/placement"
	"ecstore/internal/rpc"
	"ecstore/internal/tools/clusterfile"
)

func readDisksFile(path string) ([]clusterfile.Disk, error) {
	isUsed := map[string]bool{}
	disks, err := readArrayFile(path, "disk", clusterfile.Disk{}, func(disk *clusterfile.Disk) error {
		for _, directory := range []*string{&disk.Directory, &disk.FlashDirectory} {
			if *directory != "" && !filepath.IsAbs(*directory) {
				*directory = filepath.Join(filepath.Dir(path), *directory)
			} else if *directory != "" {
				*directory = filepath.Clean(*directory)
			}
		}
		type field struct{ name, kind, value string }
		fields := []field{
			{"name", "name", disk.Name}, {"directory", "directory", disk.Directory},
			{"address", "address", disk.Address}, {"admin_address", "address", disk.AdminAddress},
		}
		if disk.FlashDirectory != "" {
			fields = append(fields, field{"flash_directory", "directory", disk.FlashDirectory})
		}
		for _, field := range fields {
			if field.value == "" {
				return fmt.Errorf("%s is missing", field.name)
			}
			if isUsed[field.kind+field.value] {
				return fmt.Errorf("%s %q is used twice", field.name, field.value)
			}
			isUsed[field.kind+field.value] = true
		}
		// No cluster map has such a value, so the server would wait for its node forever.
		return cmp.Or(placement.ValidateSpelling(disk.Name), placement.ValidateSpelling(disk.Address), placement.ValidateSpelling(disk.AdminAddress))
	})
	if err == nil && (len(disks) == 0 || len(disks) > rpc.MaxServersPerHost) {
		return nil, fmt.Errorf("disks file %s has %d disks: expected 1 to %d", path, len(disks), rpc.MaxServersPerHost)
	}
	return disks, err
}
