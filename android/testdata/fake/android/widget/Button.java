package android.widget;

public final class Button extends TextView {
    public Button(Object context) { super(context); }
}
