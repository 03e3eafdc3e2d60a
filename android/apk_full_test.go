//go:build full

package android_test

import (
	"archive/zip"
	"bytes"
	"debug/elf"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var apk = filepath.Join(work, "floodlight.apk")

func nodeFor(abi string) []byte {
	archive := must(zip.OpenReader(apk))
	defer archive.Close()
	return must(fs.ReadFile(archive, "lib/"+abi+"/libfloodlight.so"))
}

// The build has verified the signature.
func TestTheAPKIsOneThatAndroidTakes(t *testing.T) {
	t.Parallel()
	if entries := run("zipalign -c -v 4", apk); !strings.Contains(entries, "resources.arsc (OK)") {
		t.Errorf("the resources are compressed:\n%s", entries)
	}
	manifest := run("aapt dump badging", apk) + run("aapt dump xmltree", apk, "AndroidManifest.xml")
	for _, want := range []string{
		"package: name='org.example.county'", "\nsdkVersion:'29'", "native-code: 'arm64-v8a' 'armeabi-v7a'\n", "application-label-es:",
		"FOREGROUND_SERVICE_CONNECTED_DEVICE", "FOREGROUND_SERVICE_LOCATION",
		`extractNativeLibs\(0x010104ea\)=\(type 0x12\)0xffffffff`, `allowBackup\(0x01010280\)=\(type 0x12\)0x0\n`,
		`foregroundServiceType\(0x01010599\)=\(type 0x11\)0x18\n`, `usesPermissionFlags\(0x01010644\)=\(type 0x11\)0x10000\n`,
	} {
		if !regexp.MustCompile(want).MatchString(manifest) {
			t.Errorf("the manifest lacks %s:\n%s", want, manifest)
		}
	}
	if strings.Contains(manifest, "maxSdkVersion") || !strings.Contains(manifest, "ACCESS_WIFI_STATE") {
		t.Errorf("the manifest lacks a permission that only some makers' phones need:\n%s", manifest)
	}
	dex := run("dexdump -d", apk)
	components := regexp.MustCompile(`="example\.floodlight\.(\w+)"`).FindAllStringSubmatch(manifest, -1)
	for _, name := range components {
		if !regexp.MustCompile(`'Lexample/floodlight/` + name[1] + `;'\n.*PUBLIC`).MatchString(dex) {
			t.Errorf("the dex has no public %s", name[1])
		}
	}
	for _, method := range []string{"setUnsent", "offScreen"} {
		if !regexp.MustCompile(`'` + method + `'\n *VISIBILITY_RUNTIME Landroid/webkit/JavascriptInterface;`).MatchString(run("dexdump -a", apk)) {
			t.Errorf("WebView would not let the page call %s", method)
		}
	}
	if len(components) != 4 || strings.Contains(dex, "invoke-custom") || regexp.MustCompile(`descriptor *: 'L(android|java)/`).MatchString(dex) {
		t.Errorf("the dex has lambdas or stubs, or the components are not %v", components)
	}
}

func TestTheNodesNeedNoLibrariesAndFitLargePages(t *testing.T) {
	t.Parallel()
	for abi, kind := range map[string]elf.Type{"arm64-v8a": elf.ET_DYN, "armeabi-v7a": elf.ET_EXEC} {
		program := must(elf.NewFile(bytes.NewReader(nodeFor(abi))))
		small := slices.ContainsFunc(program.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_LOAD && p.Align < 16<<10 })
		if libraries := must(program.ImportedLibraries()); program.Type != kind || small || len(libraries) > 0 {
			t.Errorf("%s is %v, needs %v, and has small pages: %t", abi, program.Type, libraries, small)
		}
	}
}

func TestJavasWordsAreInBothLanguages(t *testing.T) {
	names := func(folder string) []string {
		return regexp.MustCompile(`name="\w+">`).FindAllString(string(must(os.ReadFile("app/res/"+folder+"/strings.xml"))), -1)
	}
	if english, spanish := names("values"), names("values-es"); !slices.Equal(english, spanish) {
		t.Errorf("English has %v, and Spanish %v", english, spanish)
	}
}
