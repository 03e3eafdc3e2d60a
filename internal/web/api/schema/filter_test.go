package schema_test

import (
	"net/url"
	"reflect"
	"testing"

	"floodlight.example/floodlight/internal/web/api/schema"
)

func FuzzFilter(f *testing.F) {
	f.Add("state=open,closed&untaken=true&search=ni%C3%B1o+roof&near=38.314,-76.421&within_m=1e3")
	f.Add("near=NaN,1.0&within_m=Inf")
	f.Fuzz(func(t *testing.T, query string) {
		values, _ := url.ParseQuery(query)
		filter, err := schema.ParseFilter(values)
		if err != nil {
			return
		}
		formatted, err := schema.FormatFilter(filter)
		if err != nil {
			t.Fatal(err)
		}
		again, err := schema.ParseFilter(formatted)
		if metres, _ := again.From.Toward(filter.From); err != nil || !(metres < 1) {
			t.Fatalf("%+v became %+v, %v", filter, again, err)
		}
		if again.From = filter.From; !reflect.DeepEqual(again, filter) {
			t.Fatalf("%+v became %+v", filter, again)
		}
	})
}
