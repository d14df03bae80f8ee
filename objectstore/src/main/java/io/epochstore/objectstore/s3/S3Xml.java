package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.xml.XmlEscapers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An element of one of S3's XML documents, which have no attributes of interest and no mixed content. */
final class S3Xml {
    static final S3Xml EMPTY = new S3Xml("");

    private final String name;
    private final List<S3Xml> children = new ArrayList<>();
    private final StringBuilder text = new StringBuilder(0);

    private S3Xml(String name) {
        this.name = name;
    }

    /** Returns the root element of {@code document}. The AWS SDK's parser would search the class path once for each virtual thread. */
    static S3Xml parse(ByteBuf document) throws IOException {
        if (!document.isReadable()) {
            return EMPTY;
        }
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        try {
            return readRoot(factory.createXMLStreamReader(new ByteBufInputStream(document.duplicate())));
        } catch (XMLStreamException failure) {
            throw new IOException("response is not a valid XML document", failure);
        }
    }

    private static S3Xml readRoot(XMLStreamReader reader) throws XMLStreamException {
        Deque<S3Xml> openElements = new ArrayDeque<>();
        while (reader.hasNext()) {
            int event = reader.next();
            if (event == XMLStreamConstants.START_ELEMENT) {
                openElements.push(new S3Xml(reader.getLocalName()));
            } else if (event == XMLStreamConstants.END_ELEMENT) {
                S3Xml element = openElements.pop();
                if (openElements.isEmpty()) {
                    return element;
                }
                openElements.element().children.add(element);
            } else if (event == XMLStreamConstants.CHARACTERS && !openElements.isEmpty()) {
                openElements.element().text.append(reader.getText());
            }
        }
        throw new XMLStreamException("the document has no root element");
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

    String getName() {
        return name;
    }

    List<S3Xml> getChildren(String childName) {
        return children.stream().filter(child -> child.name.equals(childName)).toList();
    }

    /** Returns the text of the first child named {@code childName}, or "" if there is none. */
    String getText(String childName) {
        for (S3Xml child : children) {
            if (child.name.equals(childName)) {
                return child.text.toString();
            }
        }
        return "";
    }
}
