package lantern

import (
	"bytes"
	"encoding/json"
	"errors"
	"unicode/utf8"
)

// appendJSON leaves raw text as it is, and does not swell "<" and "&" into escapes.
func appendJSON(text []byte, value any) ([]byte, error) {
	if raw, isRaw := value.(json.RawMessage); isRaw {
		// Text such as `1,"topic":"x"` must not reach outside its own event.
		if !json.Valid(raw) || !utf8.Valid(raw) {
			return nil, errors.New("the data is not one JSON value in UTF-8")
		}
		return append(text, raw...), nil
	}
	buffer := bytes.NewBuffer(text)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(buffer.Bytes(), []byte("\n")), err
}

func appendString(text []byte, value string) []byte {
	text, _ = appendJSON(text, value) // Every string has a form in JSON.
	return text
}
