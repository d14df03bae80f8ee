package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An element of one of S3's XML documents, which have no attributes of interest and no mixed content. */
record S3Xml(String name, String text, List<S3Xml> children) {
    private static final int MAX_DEPTH = 16;

    /** Returns the root element of {@code document}. */
    static S3Xml parse(ByteBuf document) throws IOException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new ByteBufInputStream(document.duplicate()));
            reader.nextTag();
            return readElement(reader, 0);
        } catch (XMLStreamException failure) {
            throw new IOException("response is not a valid XML document", failure);
        }
    }

    /** Returns the body of a quiet DeleteObjects request, whose response lists only the keys that failed. */
    static byte[] formatDeleteRequest(List<String> keys) {
        return keys.stream()
                .map(key -> "<Object><Key>" + XmlEscapers.xmlContentEscaper().escape(key) + "</Key></Object>")
                .collect(Collectors.joining(
                        "",
                        "<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">",
                        "<Quiet>true</Quiet></Delete>"))
                .getBytes(UTF_8);
    }

    List<S3Xml> getChildren(String childName) {
        return children.stream().filter(child -> child.name.equals(childName)).toList();
    }

    /** Returns the text of the first child named {@code childName}, or "" if there is none. */
    String getText(String childName) {
        for (S3Xml child : children) {
            if (child.name.equals(childName)) {
                return child.text;
            }
        }
        return "";
    }

    private static S3Xml readElement(XMLStreamReader reader, int depth) throws XMLStreamException {
        if (depth > MAX_DEPTH) {
            throw new XMLStreamException("elements are nested more than " + MAX_DEPTH + " deep");
        }
        String name = reader.getLocalName();
        var text = new StringBuilder();
        List<S3Xml> children = new ArrayList<>();
        while (reader.next() != XMLStreamConstants.END_ELEMENT) {
            if (reader.isStartElement()) {
                children.add(readElement(reader, depth + 1));
            } else if (reader.isCharacters()) {
                text.append(reader.getText());
            }
        }
        return new S3Xml(name, text.toString(), children);
    }
}
