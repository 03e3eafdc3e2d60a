package android.webkit;

import android.net.Uri;
import android.view.View;
import java.util.ArrayList;
import java.util.List;

public final class WebView extends View {
    /** By any view of the app. */
    public static final List<String> LOADS = new ArrayList<>();

    public String url;
    /** The page has a message that no node has saved, and so asks not to be left. */
    public boolean unsaved;
    private WebViewClient client;
    private WebChromeClient chrome;

    public WebView(Object context) { }

    public void loadUrl(String next) {
        LOADS.add(next);
        if (unsaved) {
            chrome.onJsBeforeUnload(this, url, "", () -> url = next);
        } else {
            url = next;
        }
    }

    /** Fault: a load can fail while the node is well. */
    public void fail() {
        client.onReceivedError(this, new WebResourceRequest(Uri.parse(url), true), null);
        url = "error";
    }

    public void tap(String link) { client.shouldOverrideUrlLoading(this, new WebResourceRequest(Uri.parse(link), true)); }
    public void setWebViewClient(WebViewClient given) { client = given; }
    public void setWebChromeClient(WebChromeClient given) { chrome = given; }
    public WebView getSettings() { return this; }
    public void setAllowFileAccess(boolean on) { }
    public void setAllowContentAccess(boolean on) { }
    public void setJavaScriptEnabled(boolean on) { }
    public void setDomStorageEnabled(boolean on) { }
    public boolean canGoBack() { return false; }
    public void goBack() { }
    public void clearHistory() { }
    public void destroy() { }
}
