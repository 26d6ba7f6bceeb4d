package main

import "ecstore/internal/proxy/s3/sts"

// readRolesFile returns no roles for an empty path.
func readRolesFile(path string) (roles sts.Roles, _ error) {
	if path == "" {
		return roles, nil
	}
	_, err := readArrayFile(path, "role", sts.Role{}, func(role *sts.Role) error { return roles.AddRole(*role) })
	return roles, err
}
