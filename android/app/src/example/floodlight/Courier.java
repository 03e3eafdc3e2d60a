package example.floodlight;

import android.content.Context;
import android.util.Log;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.WebResourceError;
import android.webkit.WebResourceRequest;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import java.util.Objects;

/**
 * Runs the page as a second tab while it has something to send, and its owner is not looking at it.
 * The view must never be put in a window: until then Chromium takes it for visible, so it is not frozen, and gets positions.
 */
final class Courier extends WebViewClient {
    /** Enough to load the page and send. What comes later goes when the phone next wakes. */
    private static final long LOAD_MILLIS = 15_000;
    private static final int PROMPT_LOADS = 3;
    /** About six minutes. */
    private static final int MOST_ALARMS_SKIPPED = 15;

    private final Context context;
    private final Awake awake;
    private WebView web;
    /** The address that was last tried. */
    private String tried;
    private boolean failed;
    /** Pages that were loaded from that address. Each kept the phone awake, so each is followed by a longer rest. */
    private int loads;
    private int alarmsToSkip;

    Courier(Context context, Awake awake) {
        this.context = context;
        this.awake = awake;
    }

    void review() {
        boolean served = Screen.page != null && !Screen.page.equals(Screen.check);
        String wanted = served && !Screen.pageInFront() && Page.hasUnsent(context, Screen.page) ? Screen.page : null;
        if (!Objects.equals(wanted, tried)) {
            loads = alarmsToSkip = 0;
            load(wanted);
        }
    }

    /** Only an alarm has a failure tried again, so that a phone with too little memory does not spin. */
    void alarm() {
        if (failed && alarmsToSkip-- <= 0) {
            load(tried);
        }
    }

    private void load(String address) {
        drop();
        tried = address;
        failed = false;
        if (address == null) {
            return;
        }
        try {
            web = WebActivity.newWebView(context);
        } catch (RuntimeException e) {
            Log.w(Job.TAG, e);
            failed = true;
            return;
        }
        alarmsToSkip = Math.min(++loads - PROMPT_LOADS, MOST_ALARMS_SKIPPED);
        awake.hold(LOAD_MILLIS);
        Page.equip(web, context, true);
        web.setWebViewClient(this);
        web.loadUrl(address);
    }

    private void drop() {
        if (web != null) {
            web.destroy();
            web = null;
        }
    }

    @Override public void onReceivedError(WebView view, WebResourceRequest request, WebResourceError error) {
        // The page repeats its own requests, but it does not start without each of its files.
        failed |= request.isForMainFrame() || String.valueOf(request.getUrl().getPath()).startsWith("/assets/");
    }

    /** Otherwise Android would end the whole app, and its node. */
    @Override public boolean onRenderProcessGone(WebView view, RenderProcessGoneDetail detail) {
        drop();
        failed = true;
        return true;
    }
}
