package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"ecstore/internal/placement"
)

func readNodesFile(path string) ([]placement.Node, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	nodes, err := parseNodes(bytes.TrimPrefix(content, []byte("\ufeff")))
	if err != nil {
		return nil, fmt.Errorf("nodes file %s: %w", path, err)
	}
	return nodes, nil
}

func parseNodes(content []byte) ([]placement.Node, error) {
	var elements []json.RawMessage
	if err := json.Unmarshal(content, &elements); err != nil {
		if syntaxError, found := errors.AsType[*json.SyntaxError](err); found {
			return nil, fmt.Errorf("line %d is not valid JSON: %w", 1+bytes.Count(content[:syntaxError.Offset], []byte("\n")), err)
		}
		return nil, fmt.Errorf("expected a JSON array of nodes: %w", err)
	}
	nodes := make([]placement.Node, len(elements))
	for index, element := range elements {
		if err := parseNode(element, &nodes[index]); err != nil {
			return nil, fmt.Errorf("node %d of %d: %w", index+1, len(nodes), err)
		}
	}
	return nodes, nil
}

func parseNode(element []byte, node *placement.Node) error {
	decoder := json.NewDecoder(bytes.NewReader(element))
	decoder.DisallowUnknownFields()
	node.Weight = placement.DefaultWeight
	if err := decoder.Decode(node); err != nil {
		return err
	}
	return validateWeight(node.Weight)
}

func validateWeight(weight uint32) error {
	if weight == 0 {
		return errors.New("weight must be at least 1; to empty a server, drain it")
	}
	return nil
}
