package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"unicode/utf8"
)

// readArrayFile reads a JSON array of objects, each decoded over defaults. noun names an element in errors.
func readArrayFile[T any](path, noun string, defaults T, validate func(*T) error) ([]T, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	values, err := parseArray(bytes.TrimPrefix(content, []byte("\ufeff")), noun, defaults, validate)
	if err != nil {
		return nil, fmt.Errorf("%ss file %s: %w", noun, path, err)
	}
	return values, nil
}

func parseArray[T any](content []byte, noun string, defaults T, validate func(*T) error) ([]T, error) {
	getLineNumber := func(offset int64) int { return 1 + bytes.Count(content[:offset], []byte("\n")) }
	if len(bytes.TrimSpace(content)) == 0 {
		return nil, fmt.Errorf("the file is empty: expected a JSON array of %ss", noun)
	}
	if bytes.HasPrefix(content, []byte("\xff\xfe")) || bytes.HasPrefix(content, []byte("\xfe\xff")) {
		return nil, errors.New("the file is UTF-16: save it as UTF-8")
	}
	var elements []json.RawMessage
	err := json.Unmarshal(content, &elements)
	if syntaxError, found := errors.AsType[*json.SyntaxError](err); found {
		return nil, fmt.Errorf("line %d is not valid JSON: %w", getLineNumber(syntaxError.Offset), err)
	} else if err != nil || elements == nil {
		return nil, fmt.Errorf("expected a JSON array of %ss, which starts with [", noun)
	}
	values, elementOffset := make([]T, len(elements)), 0
	for index, element := range elements {
		elementOffset += bytes.Index(content[elementOffset:], element)
		values[index] = defaults
		errorOffset, err := decodeElement(element, &values[index])
		if err == nil {
			err = validate(&values[index])
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %s %d of %d: %w", getLineNumber(int64(elementOffset)+errorOffset), noun, index+1, len(values), err)
		}
		elementOffset += len(element)
	}
	return values, nil
}

// decodeElement returns the offset in element at which it has found the error, or 0.
func decodeElement(element []byte, target any) (errorOffset int64, _ error) {
	if !utf8.Valid(element) {
		return 0, errors.New("the text is not UTF-8")
	}
	if element[0] != '{' {
		return 0, errors.New("expected a JSON object")
	}
	decoder := json.NewDecoder(bytes.NewReader(element))
	if err := validateFields(decoder, ""); err != nil {
		return decoder.InputOffset(), err
	}
	decoder = json.NewDecoder(bytes.NewReader(element))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if mismatch, found := errors.AsType[*json.UnmarshalTypeError](err); found {
		return mismatch.Offset, fmt.Errorf("%s has the JSON %s: expected %s", mismatch.Field, mismatch.Value, describeType(mismatch.Type))
	} else if err != nil {
		return 0, errors.New(strings.TrimPrefix(err.Error(), "json: "))
	}
	return 0, nil
}

func describeType(expected reflect.Type) string {
	switch value := reflect.Zero(expected); {
	case value.CanUint():
		return fmt.Sprintf("an integer from 0 to %d, without a fraction or quotes", uint64(1)<<expected.Bits()-1)
	case value.CanInt():
		return "an integer, without a fraction or quotes"
	case expected.Kind() == reflect.Slice:
		return "an array"
	case expected.Kind() == reflect.Map:
		return "an object"
	}
	return "a " + expected.Kind().String()
}

// validateFields consumes the valid JSON value of the field called name, and refuses what encoding/json would skip or replace.
func validateFields(decoder *json.Decoder, name string) error {
	token, _ := decoder.Token()
	if token == nil {
		return fmt.Errorf("%s is null: give it a value or omit it", name)
	}
	if _, isContainer := token.(json.Delim); !isContainer {
		return nil
	}
	for isSet := map[string]bool{}; decoder.More(); {
		if token == json.Delim('{') {
			nameToken, _ := decoder.Token()
			name = strings.ToLower(nameToken.(string))
			if isSet[name] {
				return fmt.Errorf("%s is set twice", name)
			}
			isSet[name] = true
		}
		if err := validateFields(decoder, name); err != nil {
			return err
		}
	}
	_, err := decoder.Token()
	return err
}
