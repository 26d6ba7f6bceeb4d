package policy

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// checkMembers consumes one valid JSON value, and refuses what package json would drop: a null, and a member whose name
// repeats. That package ignores the case of names.
func checkMembers(decoder *json.Decoder) error {
	token, err := decoder.Token()
	if _, isContainer := token.(json.Delim); !isContainer {
		if token == nil && err == nil {
			return errors.New("a value is null")
		}
		return err
	}
	for names := map[string]bool{}; decoder.More(); {
		if token == json.Delim('{') {
			name, err := decoder.Token()
			if err != nil {
				return err
			}
			foldedName := strings.ToUpper(strings.ToLower(fmt.Sprint(name)))
			if names[foldedName] {
				return fmt.Errorf("member %.64q is repeated", name)
			}
			names[foldedName] = true
		}
		if err := checkMembers(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
