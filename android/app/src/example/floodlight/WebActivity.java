package example.floodlight;

import android.app.Activity;
import android.content.Context;
import android.os.Bundle;
import android.util.Log;
import android.view.Gravity;
import android.view.View;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.WebResourceError;
import android.webkit.WebResourceRequest;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import android.widget.LinearLayout;
import android.widget.TextView;

/** One of the node's pages, under a banner that works without the node. */
abstract class WebActivity extends Activity {
    private static final long RELOAD_MILLIS = 1000;

    LinearLayout column;
    TextView banner;
    /** Null on a phone whose WebView is missing or switched off. */
    WebView web;
    boolean inFront;
    /** The address that was last loaded. */
    private String loaded;
    /** That is the self-check's, which also takes the page's place while the node cannot start. */
    private boolean checking;
    private boolean fresh;

    /** Returns null while there is no node. */
    abstract String address();

    /** Returns what the banner says while the page is there, or null for no banner. */
    abstract String heading();

    /** Throws on a phone whose WebView is missing or switched off. */
    static WebView newWebView(Context context) {
        WebView made = new WebView(context);
        made.getSettings().setAllowFileAccess(false);
        made.getSettings().setAllowContentAccess(false);
        return made;
    }

    @Override protected void onCreate(Bundle saved) {
        super.onCreate(saved);
        Screen.LIVING.add(this);
        int margin = Math.round(12 * getResources().getDisplayMetrics().density);
        banner = new TextView(this);
        banner.setPadding(margin, margin, margin, margin);
        banner.setGravity(Gravity.CENTER);
        column = new LinearLayout(this);
        column.setOrientation(LinearLayout.VERTICAL);
        column.setFitsSystemWindows(true); // from Android 15 a window reaches under the system's bars and the keyboard
        column.addView(banner);
        setContentView(column);
        try {
            web = newWebView(this);
        } catch (RuntimeException e) {
            Log.w(Job.TAG, e);
            return;
        }
        web.setBackgroundColor(getColor(R.color.ground));
        web.setWebViewClient(new Client());
        column.addView(web, new LinearLayout.LayoutParams(LinearLayout.LayoutParams.MATCH_PARENT, 0, 1));
    }

    /** Starting the service again also has it read the facts, which the owner may just have changed in Settings. */
    @Override protected void onResume() {
        super.onResume();
        Screen.opened = true;
        inFront = true;
        Starter.turnOn(this);
        if (checking) {
            reloadSoon();
        }
        Screen.changed();
    }

    @Override protected void onPause() {
        inFront = false;
        Screen.changed();
        super.onPause();
    }

    @Override protected void onDestroy() {
        Screen.LIVING.remove(this);
        dropWeb();
        super.onDestroy();
    }

    private void dropWeb() {
        if (web != null) {
            column.removeView(web);
            web.destroy();
            web = null;
        }
    }

    private void reloadSoon() {
        banner.postDelayed(new Runnable() {
            @Override public void run() {
                loaded = null;
                show();
            }
        }, RELOAD_MILLIS);
    }

    void show() {
        String text = heading();
        if (web == null) {
            text = getString(R.string.no_web_view);
        } else if (address() == null) {
            text = Screen.trouble == null ? getString(R.string.starting) : text != null ? text : Screen.trouble;
        } else if (!address().equals(loaded)) {
            loaded = address();
            checking = loaded.equals(Screen.check);
            fresh = true;
            web.loadUrl(loaded);
        }
        boolean trouble = web == null || Screen.trouble != null;
        banner.setText(text);
        banner.setVisibility(text == null ? View.GONE : View.VISIBLE);
        banner.setBackgroundColor(getColor(trouble ? R.color.amber : R.color.raised));
        banner.setTextColor(getColor(trouble ? R.color.ground : R.color.text));
    }

    private final class Client extends WebViewClient {
        @Override public boolean shouldOverrideUrlLoading(WebView view, WebResourceRequest request) {
            if (Screen.own(request.getUrl())) {
                return false;
            }
            if (checking) {
                Links.follow(WebActivity.this, request.getUrl());
            }
            return true;
        }

        /** WebView's page for an error has no way to try again. */
        @Override public void onReceivedError(WebView view, WebResourceRequest request, WebResourceError error) {
            if (request.isForMainFrame()) {
                reloadSoon();
            }
        }

        /** Back must not lead to the page of an earlier node. */
        @Override public void onPageFinished(WebView view, String url) {
            if (fresh) {
                fresh = false;
                view.clearHistory();
            }
        }

        /** Otherwise Android would end the whole app, and its node. */
        @Override public boolean onRenderProcessGone(WebView view, RenderProcessGoneDetail detail) {
            dropWeb();
            recreate();
            return true;
        }
    }
}
