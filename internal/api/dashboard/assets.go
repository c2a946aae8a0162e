// Package dashboard serves the read-only web page of a cluster.
//
// The page is the directory assets, embedded as it is. It polls a fixed set of JSON
// documents, whose content package admin supplies, and filters, sorts and pages them itself.
// A node collects each document once per refresh interval, however many browsers ask, and
// does nothing while none does.
package dashboard

import (
	"embed"
	"net/http"
)

// contentSecurityPolicy allows only the node's own files and requests. With Trusted Types
// and no policy, a browser also refuses every DOM call that parses a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed index.html assets
var files embed.FS

// ServePage responds with the page.
func ServePage(writer http.ResponseWriter, request *http.Request) {
	serveFile(writer, request, "index.html")
}

// ServeAsset responds with the asset that the path value "name" selects.
func ServeAsset(writer http.ResponseWriter, request *http.Request) {
	serveFile(writer, request, "assets/"+request.PathValue("name"))
}

func serveFile(writer http.ResponseWriter, request *http.Request, path string) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("Cache-Control", "no-store") // an upgrade must not mix the modules of two releases
	http.ServeFileFS(writer, request, files, path)
}
