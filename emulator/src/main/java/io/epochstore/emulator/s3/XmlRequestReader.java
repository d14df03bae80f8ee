package io.epochstore.emulator.s3;

import com.google.common.collect.ImmutableListMultimap;
import java.io.StringReader;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Reads the XML body of a request. */
final class XmlRequestReader {
    private XmlRequestReader() {}

    /** Returns the texts of the elements called {@code names}, by name and in document order, or throws {@link S3Exception}. */
    static ImmutableListMultimap<String, String> readElements(String document, Set<String> names) {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        ImmutableListMultimap.Builder<String, String> texts = ImmutableListMultimap.builder();
        try {
            XMLStreamReader reader = factory.createXMLStreamReader(new StringReader(document));
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamConstants.START_ELEMENT && names.contains(reader.getLocalName())) {
                    texts.put(reader.getLocalName(), reader.getElementText());
                }
            }
        } catch (XMLStreamException e) {
            throw new S3Exception(S3Error.MALFORMED_XML, "the body is not well-formed XML: " + e.getMessage());
        }
        return texts.build();
    }
}
