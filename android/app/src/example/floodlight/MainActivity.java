package example.floodlight;

import android.content.Intent;
import android.os.Bundle;
import android.view.View;

/** The page on which people call for help. Its banner leads to the self-check. */
public final class MainActivity extends WebActivity implements View.OnClickListener {
    /** Once for each run of the app's process, so that no dialog keeps standing between its owner and the SOS button. */
    private static boolean asked;

    @Override String address() {
        return Screen.page;
    }

    @Override String heading() {
        return Screen.trouble != null ? Screen.trouble + " " + getString(R.string.tap) : getString(R.string.check);
    }

    @Override protected void onCreate(Bundle saved) {
        super.onCreate(saved);
        banner.setOnClickListener(this);
        if (web != null) {
            Page.equip(web, this, false);
        }
    }

    @Override void show() {
        super.show();
        if (inFront && !asked && Screen.permissionsToAsk.length > 0) {
            asked = true;
            requestPermissions(Screen.permissionsToAsk, 0);
        }
    }

    @Override public void onRequestPermissionsResult(int request, String[] permissions, int[] results) {
        Starter.turnOn(this);
    }

    @Override public void onClick(View view) {
        startActivity(new Intent(this, CheckActivity.class));
    }

    /** The page lives on behind other apps, since it may have an SOS that is still to be saved. */
    @Override public void onBackPressed() {
        if (web != null && address() != null && web.canGoBack()) {
            web.goBack();
        } else {
            moveTaskToBack(true);
        }
    }
}
