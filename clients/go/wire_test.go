package lantern

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
	"unicode/utf8"
)

func FuzzTheQuickReaderAgreesWithEncodingJSON(f *testing.F) {
	for _, rest := range []string{
		`a","seq":1,"data":{"x":["\"}",2]}}`,
		`a","seq":1,"data":"\\","more":"\""}`,
		`a","seq":1,"data":[1],"seq":2}`,
		`a","more":"b","seq":1,"data":null}`,
		`\u00e9","seq":1,"data":1}`,
	} {
		f.Add(rest)
	}
	f.Fuzz(func(t *testing.T, rest string) {
		var quick, slow message
		text := []byte(`{"type":"event","topic":"` + rest)
		if !utf8.Valid(text) || json.Unmarshal(text, &slow) != nil || !quick.readUsualEvent(text) {
			return
		}
		if quick.Data = bytes.TrimSpace(quick.Data); !reflect.DeepEqual(quick, slow) {
			t.Errorf("got %+v, want %+v", quick, slow)
		}
	})
}
