package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
)

// replaced is what package json writes for a byte that is not UTF-8.
var replaced = []byte(`\ufffd`)

// encodeExactly writes a line of JSON. Names and values need not be UTF-8, and JSON's strings
// must. So a field that has lost bytes is followed by one with "_base64" added to its name.
func encodeExactly(w io.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = w.Write(append(withExactBytes(encoded, reflect.ValueOf(value)), '\n'))
	}
	return err
}

// withExactBytes adds those fields to the encoding of a value.
func withExactBytes(encoded []byte, value reflect.Value) []byte {
	value = concrete(value)
	if !bytes.Contains(encoded, replaced) || !value.IsValid() {
		return encoded
	}
	var parts [][]byte
	// The decoder meets no error, since it reads what the encoder has just written.
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	opening, _ := decoder.Token()
	switch {
	case opening == json.Delim('[') && value.Kind() == reflect.Slice:
		for i := 0; decoder.More(); i++ {
			var element json.RawMessage
			_ = decoder.Decode(&element)
			parts = append(parts, withExactBytes(element, value.Index(i)))
		}
		return slices.Concat([]byte("["), bytes.Join(parts, []byte(",")), []byte("]"))
	case opening == json.Delim('{'):
		for decoder.More() {
			key, _ := decoder.Token()
			var member json.RawMessage
			_ = decoder.Decode(&member)
			field := fieldOf(value, key.(string))
			parts = append(parts, memberOf(key.(string), json.RawMessage(withExactBytes(member, field))))
			if exact := bytesOf(field); exact != nil {
				parts = append(parts, memberOf(key.(string)+"_base64", exact))
			}
		}
		return slices.Concat([]byte("{"), bytes.Join(parts, []byte(",")), []byte("}"))
	}
	return encoded
}

func memberOf(key string, value any) []byte {
	object, _ := json.Marshal(map[string]any{key: value})
	return object[1 : len(object)-1]
}

func concrete(value reflect.Value) reflect.Value {
	for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
		value = value.Elem()
	}
	return value
}

// fieldOf returns what was encoded under a key, or the zero Value.
func fieldOf(object reflect.Value, key string) reflect.Value {
	switch object.Kind() {
	case reflect.Map:
		if object.Type().Key() == reflect.TypeFor[string]() {
			return concrete(object.MapIndex(reflect.ValueOf(key)))
		}
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(object.Type()) {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			if field.IsExported() && cmp.Or(name, field.Name) == key {
				found, _ := object.FieldByIndexErr(field.Index)
				return concrete(found)
			}
		}
	}
	return reflect.Value{}
}

// bytesOf returns the bytes of a string or a list of strings, unless all is UTF-8.
func bytesOf(field reflect.Value) any {
	switch {
	case field.Kind() == reflect.String && !utf8.ValidString(field.String()):
		return []byte(field.String())
	case field.Kind() == reflect.Slice && field.Type().Elem().Kind() == reflect.String:
		var all [][]byte
		for i := range field.Len() {
			all = append(all, []byte(field.Index(i).String()))
		}
		if slices.ContainsFunc(all, func(text []byte) bool { return !utf8.Valid(text) }) {
			return all
		}
	}
	return nil
}
