package main

import (
	"errors"

	"ecstore/internal/placement"
)

func readNodesFile(path string) ([]placement.Node, error) {
	return readArrayFile(path, "node", placement.Node{Weight: placement.DefaultWeight}, func(node *placement.Node) error { return validateWeight(node.Weight) })
}

func validateWeight(weight uint32) error {
	if weight == 0 {
		return errors.New("weight must be at least 1; to empty a server, drain it")
	}
	return nil
}
