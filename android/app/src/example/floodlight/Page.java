package example.floodlight;

import android.content.Context;
import android.content.SharedPreferences;
import android.net.Uri;
import android.os.Handler;
import android.os.Looper;
import android.webkit.GeolocationPermissions;
import android.webkit.JavascriptInterface;
import android.webkit.JsResult;
import android.webkit.WebChromeClient;
import android.webkit.WebView;

/** What the page on which people call for help gets from the app, on the screen or off it. */
public final class Page extends WebChromeClient {
    private final SharedPreferences unsent;
    private final boolean offScreen;

    private Page(Context context, boolean offScreen) {
        unsent = unsent(context);
        this.offScreen = offScreen;
    }

    static void equip(WebView web, Context context, boolean offScreen) {
        Page page = new Page(context, offScreen);
        web.getSettings().setJavaScriptEnabled(true);
        web.getSettings().setDomStorageEnabled(true);
        web.setWebChromeClient(page);
        web.addJavascriptInterface(page, "floodlightApp");
    }

    /** Like the page's storage, this outlasts the app's process, and each port has its own. */
    private static SharedPreferences unsent(Context context) {
        return context.getSharedPreferences("unsent", Context.MODE_PRIVATE);
    }

    static boolean hasUnsent(Context context, String address) {
        return unsent(context).getBoolean(Uri.parse(address).getAuthority(), false);
    }

    /** The page's app.js calls this, on a thread of WebView's. */
    @JavascriptInterface public void setUnsent(String host, boolean any) {
        unsent.edit().putBoolean(host, any).apply();
        new Handler(Looper.getMainLooper()).post(new Runnable() {
            @Override public void run() {
                Screen.changed();
            }
        });
    }

    @JavascriptInterface public boolean offScreen() {
        return offScreen;
    }

    @Override public void onGeolocationPermissionsShowPrompt(String origin, GeolocationPermissions.Callback answer) {
        answer.invoke(origin, Screen.own(Uri.parse(origin)), false);
    }

    /** A page that holds an SOS asks to stay. But it has stored that, and only the next page has the token to send it. */
    @Override public boolean onJsBeforeUnload(WebView view, String url, String message, JsResult result) {
        result.confirm();
        return true;
    }
}
