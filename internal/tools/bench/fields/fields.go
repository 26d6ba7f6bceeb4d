// Package fields parses flag values of the form "name=value,name=value".
package fields

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Setters maps each accepted field name to the function that parses and stores its value.
type Setters map[string]func(value string) error

// Parse calls the setter of every field in text.
func Parse(text string, setters Setters) error {
	for field := range strings.SplitSeq(text, ",") {
		name, value, hasValue := strings.Cut(strings.TrimSpace(field), "=")
		setValue := setters[name]
		if !hasValue || setValue == nil {
			return fmt.Errorf("field %q must be NAME=VALUE with a name from %v", field, slices.Sorted(maps.Keys(setters)))
		}
		if err := setValue(value); err != nil {
			return fmt.Errorf("field %s: %w", name, err)
		}
	}
	return nil
}

func newSetter[T any](target *T, parse func(string) (T, error)) func(string) error {
	return func(value string) (err error) {
		*target, err = parse(value)
		return err
	}
}

// SetFloat returns a setter for a floating-point number.
func SetFloat(target *float64) func(string) error {
	return newSetter(target, func(value string) (float64, error) { return strconv.ParseFloat(value, 64) })
}

// SetInt returns a setter for an integer.
func SetInt(target *int) func(string) error { return newSetter(target, strconv.Atoi) }

// SetDuration returns a setter for a duration such as 200ms.
func SetDuration(target *time.Duration) func(string) error {
	return newSetter(target, time.ParseDuration)
}

// SetString returns a setter that stores the value unchanged.
func SetString[T ~string](target *T) func(string) error {
	return newSetter(target, func(value string) (T, error) { return T(value), nil })
}

// SetList returns a setter for values joined by "+".
func SetList(target *[]string) func(string) error {
	return newSetter(target, func(value string) ([]string, error) { return strings.Split(value, "+"), nil })
}
