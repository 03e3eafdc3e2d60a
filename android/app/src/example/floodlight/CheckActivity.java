package example.floodlight;

import android.os.Bundle;
import android.view.View;
import android.widget.Button;

/** The self-check, which check.go writes. While that cannot be shown, a button of Android's own turns the app off. */
public final class CheckActivity extends WebActivity implements View.OnClickListener {
    private Button off;

    @Override String address() {
        return Screen.check;
    }

    @Override String heading() {
        return null;
    }

    @Override protected void onCreate(Bundle saved) {
        super.onCreate(saved);
        off = new Button(this);
        off.setText(getString(R.string.turn_off));
        off.setOnClickListener(this);
        column.addView(off);
    }

    @Override void show() {
        super.show();
        off.setVisibility(web == null || address() == null ? View.VISIBLE : View.GONE);
    }

    @Override public void onClick(View view) {
        Links.turnOff(this);
    }
}
