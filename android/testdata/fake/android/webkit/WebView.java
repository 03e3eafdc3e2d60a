package android.webkit;

import android.net.Uri;
import android.os.Looper;
import android.view.View;
import java.util.ArrayList;
import java.util.List;

public final class WebView extends View {
    /** All that have not been destroyed. */
    public static final List<WebView> LIVING = new ArrayList<>();
    /** Fault: none can be made while WebView is being updated. */
    public static boolean missing;

    public String url;
    /** The page has a message that no node has saved, and so asks not to be left. */
    public boolean unsaved;
    public Object app;
    private WebViewClient client;
    private WebChromeClient chrome;
    private boolean scripts, storage;

    public WebView(Object context) {
        if (missing) {
            throw new IllegalStateException("no WebView");
        }
        LIVING.add(this);
    }

    /** Does what the page's app.js does. */
    public void tellUnsent(boolean any) throws ReflectiveOperationException {
        var method = app.getClass().getMethod("setUnsent", String.class, boolean.class);
        if (scripts && storage && method.isAnnotationPresent(JavascriptInterface.class)) {
            method.invoke(app, Uri.parse(url).getAuthority(), any);
        }
        Looper.getMainLooper().drain();
    }

    /** Fault: Android kills a renderer for its memory. */
    public void crash() {
        if (!client.onRenderProcessGone(this, null)) {
            throw new IllegalStateException("Android ends the app");
        }
    }

    public void loadUrl(String next) {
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

    /** Fault: so can one request of a page. */
    public void fail(String path) { client.onReceivedError(this, new WebResourceRequest(Uri.parse(path), false), null); }

    public void tap(String link) { client.shouldOverrideUrlLoading(this, new WebResourceRequest(Uri.parse(link), true)); }
    public void setWebViewClient(WebViewClient given) { client = given; }
    public void setWebChromeClient(WebChromeClient given) { chrome = given; }
    public WebView getSettings() { return this; }
    public void setAllowFileAccess(boolean on) { }
    public void setAllowContentAccess(boolean on) { }
    public void setJavaScriptEnabled(boolean on) { scripts = on; }
    public void setDomStorageEnabled(boolean on) { storage = on; }
    public void addJavascriptInterface(Object given, String name) { app = name.equals("floodlightApp") ? given : null; }
    public boolean canGoBack() { return false; }
    public void goBack() { }
    public void clearHistory() { }
    public void destroy() { LIVING.remove(this); }
}
