package io.epochstore.emulator.s3;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;

/** Builds the XML body of a response. */
final class XmlDocument {
    private final StringBuilder text = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    private final String rootName;

    /** S3 puts results in its namespace, and errors in none. */
    XmlDocument(String rootName, boolean hasNamespace) {
        this.rootName = rootName;
        text.append('<')
                .append(rootName)
                .append(hasNamespace ? " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">" : ">");
    }

    XmlDocument(String rootName) {
        this(rootName, true);
    }

    @CanIgnoreReturnValue
    XmlDocument startElement(String name) {
        text.append('<').append(name).append('>');
        return this;
    }

    @CanIgnoreReturnValue
    XmlDocument endElement(String name) {
        text.append("</").append(name).append('>');
        return this;
    }

    @CanIgnoreReturnValue
    XmlDocument addElement(String name, Object value) {
        startElement(name);
        // The attribute escaper also protects carriage returns from a parser's line-end normalization.
        text.append(XmlEscapers.xmlAttributeEscaper().escape(value.toString()));
        return endElement(name);
    }

    Response toResponse(int status) {
        endElement(rootName);
        return Response.createText(status, "application/xml", text.toString());
    }
}
