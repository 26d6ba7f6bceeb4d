package object

import "bytes"

// ReadContent returns all bytes of the current version of key, which must fit in memory, and the Info of that version.
func ReadContent(store Store, key string) ([]byte, Info, error) {
	result, err := store.Get(GetRequest{Key: key})
	if err != nil {
		return nil, Info{}, err
	}
	defer result.Close()
	if result.Body == nil {
		return bytes.Clone(result.Bytes.GetBytes()), result.Info, nil
	}
	var streamed bytes.Buffer
	if err := result.Body.WriteRange(&streamed, 0, result.Size); err != nil {
		return nil, Info{}, err
	}
	return streamed.Bytes(), result.Info, nil
}
