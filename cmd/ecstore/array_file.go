package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"unicode/utf8"
)

// readArrayFile reads a JSON array of objects, each decoded over defaults. noun names an element in errors.
func readArrayFile[T any](path, noun string, defaults T, validate func(*T) error) ([]T, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	var elements []json.RawMessage
	if err := json.Unmarshal(content, &elements); err != nil {
		if syntaxError, found := errors.AsType[*json.SyntaxError](err); found {
			return nil, fmt.Errorf("%ss file %s: line %d is not valid JSON: %w", noun, path, 1+bytes.Count(content[:syntaxError.Offset], []byte("\n")), err)
		}
		return nil, fmt.Errorf("%[1]ss file %s: expected a JSON array of %[1]ss: %[3]w", noun, path, err)
	}
	values := make([]T, len(elements))
	for index, element := range elements {
		decoder := json.NewDecoder(bytes.NewReader(element))
		decoder.DisallowUnknownFields()
		values[index] = defaults
		err = decoder.Decode(&values[index])
		if err == nil {
			err = cmp.Or(validateFields(element), validate(&values[index]))
		}
		if err != nil {
			return nil, fmt.Errorf("%ss file %s: %s %d of %d: %w", noun, path, noun, index+1, len(values), err)
		}
	}
	return values, nil
}

// validateFields refuses what encoding/json skips or replaces without an error in an object of scalars.
func validateFields(object []byte) error {
	if !utf8.Valid(object) {
		return errors.New("the text is not UTF-8")
	}
	decoder, isSet := json.NewDecoder(bytes.NewReader(object)), map[string]bool{}
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return errors.New("expected a JSON object")
	}
	for decoder.More() {
		// The caller has checked the syntax.
		token, _ := decoder.Token()
		name := strings.ToLower(token.(string))
		if value, _ := decoder.Token(); value == nil {
			return fmt.Errorf("%s is null: give it a value or omit it", name)
		} else if isSet[name] {
			return fmt.Errorf("%s is set twice", name)
		}
		isSet[name] = true
	}
	return nil
}
