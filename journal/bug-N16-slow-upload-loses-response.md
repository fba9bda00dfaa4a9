# N16: A slow oversized upload lost its 413

`invalid_request_names_the_value_and_publishes_nothing` failed twice with a broken pipe while the whole API suite ran, and passed alone. By reading, the server discarded unread
input for only 2 s, which the upload of 8 MiB exceeded. It now does so up to the idle timeout for a client with a valid token, which holds that connection longer.
`oversized_upload_gets_its_response_after_a_pause` forces the slow upload.
