package android.widget;

import android.view.View;

public class TextView extends View {
    public String text;

    public TextView(Object context) { }
    public void setText(String given) { text = given; }
    public void setTextColor(int color) { }
    public void setGravity(int gravity) { }
}
